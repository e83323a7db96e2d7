//! Prints the nanoseconds that ring and AWS-LC need to seal or open 4 KiB of a batch of TLS records.
//! `OPENSSL_ia32cap=':~0x10000'` hides AVX-512 from AWS-LC. See `journal/record-cipher.md`.

use std::hint::black_box;
use std::time::Instant;

use aws_lc_rs::aead as aws;
use ring::aead as ring_aead;

const BLOCK_BYTES: usize = 4096;
const RECORD_BYTES: usize = 16384;
const BATCH_BYTES: usize = 8 * RECORD_BYTES;
/// The header, the content type and the tag.
const OVERHEAD_BYTES: usize = 22;
const HEADER: [u8; 5] = [23, 3, 3, 64, 17];
/// Larger than the second-level cache, as a rotation of receive buffers is.
const POOL_BYTES: usize = 8 << 20;

/// Passes `run_batch` the offset of a batch in the pool.
fn measure_case(name: &str, mut run_batch: impl FnMut(usize)) {
    let mut samples = [0; 9].map(|_| {
        let (started_at, batch_count) = (Instant::now(), 1000);
        (0..batch_count).for_each(|index| run_batch(index * BATCH_BYTES % POOL_BYTES));
        started_at.elapsed().as_nanos() as usize / (batch_count * BATCH_BYTES / BLOCK_BYTES)
    });
    samples.sort_unstable();
    print!("{name} {}; ", samples[4]);
}

/// Both libraries have the same in-place interface. Returns a sealed batch.
macro_rules! measure_in_place {
    ($name:literal, $aead:ident, $pool:ident) => {{
        let key = $aead::UnboundKey::new(&$aead::AES_128_GCM, &[7; 16]).unwrap();
        let key = $aead::LessSafeKey::new(key);
        let build_nonce = || $aead::Nonce::assume_unique_for_key([1; 12]);
        let mut records = Vec::new();
        measure_case(concat!($name, " copy+seal"), |offset| {
            records.clear();
            for content in $pool[offset..][..BATCH_BYTES].chunks(RECORD_BYTES) {
                records.extend(HEADER);
                let start = records.len();
                content.chunks(BLOCK_BYTES).for_each(|block| records.extend_from_slice(block));
                records.push(23);
                let (data, payload) = ($aead::Aad::from(HEADER), &mut records[start..]);
                let tag = key.seal_in_place_separate_tag(build_nonce(), data, payload).unwrap();
                records.extend_from_slice(tag.as_ref());
            }
        });
        measure_case(concat!($name, " copy+open"), |offset| {
            let buffer = &mut $pool[offset..][..records.len()];
            buffer.copy_from_slice(&records);
            for index in 0..BATCH_BYTES / RECORD_BYTES {
                let end = (index + 1) * (RECORD_BYTES + OVERHEAD_BYTES);
                let window = &mut buffer[index * RECORD_BYTES..end];
                let start = index * OVERHEAD_BYTES + HEADER.len();
                key.open_within(build_nonce(), $aead::Aad::from(HEADER), window, start..).unwrap();
            }
        });
        records
    }};
}

fn main() {
    let mut pool = vec![1u8; POOL_BYTES + 2 * BATCH_BYTES];
    measure_in_place!("ring", ring_aead, pool);
    let records = measure_in_place!("aws", aws, pool);
    let key = aws::LessSafeKey::new(aws::UnboundKey::new(&aws::AES_128_GCM, &[7; 16]).unwrap());
    let build_nonce = || aws::Nonce::assume_unique_for_key([1; 12]);
    let mut scratch = Vec::new();
    for (name, content_bytes) in [("aws seal 4K", BLOCK_BYTES), ("aws seal 16K", RECORD_BYTES)] {
        measure_case(name, |offset| {
            scratch.clear();
            for content in pool[offset..][..BATCH_BYTES].chunks(content_bytes) {
                scratch.extend(HEADER);
                let data = aws::Aad::from(HEADER);
                key.seal_out_of_place_append(build_nonce(), data, content, &[23], &mut scratch)
                    .unwrap();
            }
        });
    }
    measure_case("aws copy+open out of place", |offset| {
        scratch.clone_from(&records);
        for (index, record) in scratch.chunks(RECORD_BYTES + OVERHEAD_BYTES).enumerate() {
            let (ciphertext, tag) = record[HEADER.len()..].split_at(RECORD_BYTES + 1);
            let output = &mut pool[offset + index * RECORD_BYTES..][..ciphertext.len()];
            key.open_separate_gather(build_nonce(), aws::Aad::from(HEADER), ciphertext, tag, output)
                .unwrap();
        }
    });
    measure_case("copy", |offset| {
        black_box(&mut scratch)[..BATCH_BYTES].copy_from_slice(&pool[offset..][..BATCH_BYTES]);
    });
    println!();
}
