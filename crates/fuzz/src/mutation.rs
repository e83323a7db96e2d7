//! Small random changes to a valid encoding.

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Case;

impl Case {
    /// Returns a number near zero or near a power of two.
    pub fn generate_number(&mut self) -> u64 {
        let exponents = [0, 8, 16, 31, 32, 63, 64, self.random.random_range(0..64)];
        let power = 1_u64.unbounded_shl(*exponents.choose(&mut self.random).expect("not empty"));
        power.wrapping_add_signed(self.random.random_range(-3..=2))
    }

    /// Makes one change or, less often, several.
    pub fn mutate_bytes(&mut self, bytes: &mut Vec<u8>) {
        loop {
            let start = self.random.random_range(0..bytes.len().max(1));
            let (removed_count, inserted) = self.generate_edit(bytes, start);
            bytes.splice(start..bytes.len().min(start + removed_count), inserted);
            if self.random.random_bool(0.7) {
                return;
            }
        }
    }

    /// Returns how many bytes to remove at `start`, and their replacement.
    fn generate_edit(&mut self, bytes: &[u8], start: usize) -> (usize, Vec<u8>) {
        let (number, byte) = (self.generate_number(), bytes.get(start).copied().unwrap_or(0));
        let random = &mut self.random;
        let width = 1 << random.random_range(0..4);
        match random.random_range(0..20) {
            0..3 => (1, vec![byte ^ 1 << random.random_range(0..8)]),
            3..6 => (1, vec![byte.wrapping_add_signed(random.random_range(-4..=4))]),
            6..8 => (1, vec![random.random_range(0..16)]),
            8..10 => (width, number.to_le_bytes()[..width].into()),
            10..12 => (width, number.to_be_bytes()[8 - width..].into()),
            12..16 => {
                let continuation_count = bytes[start..].iter().take_while(|byte| **byte >= 0x80);
                (continuation_count.count() + 1, encode_varint(number))
            }
            16..18 => {
                let source = bytes.iter().skip(random.random_range(0..=bytes.len()));
                let copy: Vec<_> = source.take(random.random_range(1..=32)).copied().collect();
                (if random.random() { copy.len() } else { 0 }, copy)
            }
            18 => (random.random_range(1..=16), vec![0; random.random_range(0..2)]),
            _ => (bytes.len(), Vec::new()),
        }
    }
}

/// The integer encoding of postcard.
fn encode_varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}
