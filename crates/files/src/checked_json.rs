//! JSON files with a checksum. The first line is the value, and the second has the XXH3-64 of the first.
//!
//! Releases before 0.5.0 wrote only the value. Damage to the second line cannot make a file pass for such a
//! one, because whatever remains of the line is a syntax error after the value.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_64;

fn format_trailer(json: &[u8]) -> Vec<u8> {
    format!("\n{{\"xxh3\":\"{:016x}\"}}\n", XxHash3_64::oneshot(json)).into()
}

fn append_trailer(json: &[u8]) -> Vec<u8> {
    [json, &format_trailer(json)].concat()
}

pub fn encode_checked_json(value: &impl Serialize) -> Vec<u8> {
    append_trailer(&serde_json::to_vec(value).expect("the value has a JSON encoding"))
}

/// Decodes the `contents` of a file. If they are from a release without checksums, `rewrite_file` receives
/// them with one. Its failure leaves the file usable, and is ignored.
pub fn load_checked_json<T: DeserializeOwned>(
    contents: &[u8],
    rewrite_file: impl FnOnce(&[u8]) -> io::Result<()>,
) -> io::Result<T> {
    let (json, trailer) =
        contents.split_at(contents.len().saturating_sub(format_trailer(&[]).len()));
    if trailer == format_trailer(json) {
        return Ok(serde_json::from_slice(json)?);
    }
    let value = serde_json::from_slice(contents).map_err(|_| {
        io::Error::new(io::ErrorKind::InvalidData, "the contents do not match their checksum")
    })?;
    let _ = rewrite_file(&append_trailer(contents));
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_numbers(contents: &[u8]) -> Option<Vec<u32>> {
        load_checked_json(contents, |_| panic!("the file needs no rewrite")).ok()
    }

    #[test]
    fn any_flipped_bit_is_detected() {
        let encoded = encode_checked_json(&[2, 30]);
        assert_eq!(load_numbers(&encoded), Some(vec![2, 30]));
        for bit in 0..encoded.len() * 8 {
            let mut damaged = encoded.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(load_numbers(&damaged), None, "bit={bit}");
        }
    }

    #[test]
    fn file_without_a_checksum_loads_and_gains_one() {
        let mut rewritten = Vec::new();
        let numbers: Vec<u32> = load_checked_json(b"[\n  2\n]", |contents| {
            rewritten = contents.into();
            Ok(())
        })
        .unwrap();
        assert_eq!((numbers, load_numbers(&rewritten)), (vec![2], Some(vec![2])));
    }
}
