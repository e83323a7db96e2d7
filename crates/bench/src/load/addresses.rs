//! Chooses the offset of each request.

use rand::Rng;
use rand_distr::Zipf;

use super::{Distribution, LoadOptions};

const ZIPF_EXPONENT: f64 = 0.99;
/// A prime above every unit count, so that multiplication by it permutes the units.
const SCATTER_FACTOR: u128 = 11_400_714_819_323_198_549;

pub(super) struct AddressGenerator {
    distribution: Distribution,
    offset_bytes: u64,
    request_bytes: u64,
    unit_count: u64,
    next_unit: u64,
    zipf: Zipf<f64>,
}

impl AddressGenerator {
    pub fn new(options: &LoadOptions, connection_index: usize) -> Self {
        let unit_count = options.get_unit_count();
        Self {
            distribution: options.distribution,
            offset_bytes: options.offset_bytes,
            request_bytes: options.request_bytes,
            unit_count,
            next_unit: unit_count / options.connection_count as u64 * connection_index as u64,
            zipf: Zipf::new(unit_count as f64, ZIPF_EXPONENT).expect("unit_count is positive"),
        }
    }

    pub fn generate_offset(&mut self, random: &mut impl Rng) -> u64 {
        let unit = match self.distribution {
            Distribution::Uniform => random.random_range(0..self.unit_count),
            Distribution::Zipf => {
                let rank = random.sample(self.zipf) as u64;
                (u128::from(rank) * SCATTER_FACTOR % u128::from(self.unit_count)) as u64
            }
            Distribution::Sequential => {
                let successor = (self.next_unit + 1) % self.unit_count;
                std::mem::replace(&mut self.next_unit, successor)
            }
            Distribution::HotBlock => 0,
        };
        self.offset_bytes + unit * self.request_bytes
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn distributions_have_the_expected_skew() {
        // The first of 100 ranks has 18.9% of a Zipf distribution with exponent 0.99.
        for (distribution, min_count, max_counts) in [
            (Distribution::Sequential, 1000, 1000..=1000),
            (Distribution::Uniform, 850, 1001..=1150),
            (Distribution::Zipf, 100, 18_000..=20_000),
            (Distribution::HotBlock, 0, 100_000..=100_000),
        ] {
            let options = LoadOptions { distribution, size_bytes: 409_600, ..Default::default() };
            let mut generator = AddressGenerator::new(&options, 0);
            let (mut random, mut counts) = (SmallRng::seed_from_u64(1), [0; 100]);
            for _ in 0..100_000 {
                counts[generator.generate_offset(&mut random) as usize / 4096] += 1;
            }
            counts.sort_unstable();
            assert!(counts[0] >= min_count && max_counts.contains(&counts[99]), "{counts:?}");
        }
    }
}
