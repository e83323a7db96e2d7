//! The only source of randomness in a simulation.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub(crate) type Random = rand::rngs::SmallRng;

pub(crate) trait RandomExt: Rng + Sized {
    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(self).expect("values is not empty")
    }

    /// Each power of two in the range is about equally likely. Integer arithmetic keeps the result
    /// independent of the platform's math library.
    fn sample_log_uniform(&mut self, min: Duration, max: Duration) -> Duration {
        let (min_ns, max_ns) = (min.as_nanos() as u64, max.as_nanos() as u64);
        let start_ns = min_ns << self.random_range(0..=(max_ns / min_ns).ilog2());
        Duration::from_nanos(self.random_range(start_ns..=max_ns.min(2 * start_ns)))
    }

    /// Between a half and one and a half times `mean`, and occasionally eight times that.
    fn sample_latency(&mut self, mean: Duration) -> Duration {
        let mean_ns = mean.as_nanos() as u64 * if self.random_ratio(1, 32) { 8 } else { 1 };
        Duration::from_nanos(mean_ns / 2 + self.random_range(0..=mean_ns))
    }

    fn fork_generator(&mut self) -> Random {
        Random::from_rng(self)
    }
}

impl RandomExt for Random {}
