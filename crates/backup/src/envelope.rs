//! The encoding that every object has: a header, the compressed payload, and a checksum or an authentication tag.
//!
//! Both cover the object's key, so an object that was moved or copied over another is detected.

use bytes::Bytes;
use object_store::path::Path;
use pipevol_protocol::{BLOCK_SIZE, Checksum};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::buffers::{Buffer, BufferPool};
use crate::{BackupError, Result};

const MAGIC: [u8; 8] = *b"PVBACKUP";
const FORMAT_VERSION: u16 = 1;
const NO_CIPHER: u16 = 0;
const AES_GCM_CIPHER: u16 = 1;
const COMPRESSION_LEVEL: i32 = 1;
/// It hardly searches for matches, and so copies random data several times as fast.
const COPYING_LEVEL: i32 = -(1 << 16);
/// One block in this many shows whether a payload compresses. A prime meets every offset of a larger page.
const SAMPLE_STRIDE: usize = 31;
/// A shorter payload has too few blocks for a sample.
const MIN_SAMPLED_BYTES: usize = 1 << 20;
const TRAILER_BYTES: usize = MAX_TAG_LEN;

/// Bounds the memory that a damaged or foreign object can take.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 20;
pub const MAX_OBJECT_BYTES: u64 = 17 << 20;
pub const HEADER_BYTES: usize = size_of::<Header>();

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    version: U16,
    cipher: U16,
    payload_bytes: U32,
    /// Tells a wrong key from damage. It is zero without a cipher, as is `salt`.
    key_id: [u8; 8],
    salt: [u8; 32],
}

pub struct EncryptionKey {
    secret: Prk,
    id: [u8; 8],
}

impl EncryptionKey {
    /// `material` must be random, because no password hash protects it.
    pub fn derive(material: &[u8]) -> Self {
        let secret = Salt::new(HKDF_SHA256, b"pipevol backup key").extract(material);
        let mut digest = [0; 32];
        let output = secret.expand(&[b"key id"], HKDF_SHA256);
        output.and_then(|output| output.fill(&mut digest)).expect("the length is that of the hash");
        Self { secret, id: *digest.first_chunk().expect("the digest is longer than the id") }
    }

    /// Each object has its own key, so the nonce can be constant.
    fn build_cipher(&self, salt: &[u8; 32]) -> (LessSafeKey, Nonce) {
        let info = [&b"object"[..], salt];
        let output = self.secret.expand(&info, &AES_256_GCM).expect("the key is short");
        (LessSafeKey::new(UnboundKey::from(output)), Nonce::assume_unique_for_key([0; 12]))
    }
}

pub fn seal_object(
    buffers: &BufferPool,
    encryption: Option<&EncryptionKey>,
    key: &Path,
    payload: &[u8],
) -> Bytes {
    assert!(payload.len() <= MAX_PAYLOAD_BYTES, "the payload of {key} is too long");
    let header = Header {
        magic: MAGIC,
        version: FORMAT_VERSION.into(),
        cipher: encryption.map_or(NO_CIPHER, |_| AES_GCM_CIPHER).into(),
        payload_bytes: (payload.len() as u32).into(),
        key_id: encryption.map(|encryption| encryption.id).unwrap_or_default(),
        salt: encryption.map(|_| rand::random()).unwrap_or_default(),
    };
    let capacity = HEADER_BYTES + zstd::compress_bound(payload.len()) + TRAILER_BYTES;
    let mut object = buffers.acquire_buffer(capacity);
    object.extend_from_slice(header.as_bytes());
    let mut output = std::io::Cursor::new(&mut *object);
    output.set_position(HEADER_BYTES as u64);
    zstd::bulk::Compressor::new(select_compression_level(payload))
        .and_then(|mut compressor| compressor.compress_to_buffer(payload, &mut output))
        .expect("the buffer has the capacity for any input");
    match encryption {
        Some(encryption) => {
            let (cipher, nonce) = encryption.build_cipher(&header.salt);
            let body = &mut object[HEADER_BYTES..];
            let tag = cipher.seal_in_place_separate_tag(nonce, build_aad(&header, key), body);
            object.extend_from_slice(tag.expect("the object is below the cipher's limit").as_ref());
        }
        None => {
            let checksums = compute_checksums(&object, key);
            object.extend(checksums);
        }
    }
    Bytes::from_owner(object)
}

/// A tenant's encrypted or compressed data would take a third of a backup's CPU time, and not shrink.
fn select_compression_level(payload: &[u8]) -> i32 {
    if payload.len() < MIN_SAMPLED_BYTES {
        return COMPRESSION_LEVEL;
    }
    let sample = Vec::from_iter(payload.chunks(BLOCK_SIZE).step_by(SAMPLE_STRIDE)).concat();
    let compressed = zstd::bulk::compress(&sample, COMPRESSION_LEVEL).expect("any input is valid");
    if compressed.len() < sample.len() { COMPRESSION_LEVEL } else { COPYING_LEVEL }
}

/// Returns the payload.
pub fn open_object(
    buffers: &BufferPool,
    encryption: Option<&EncryptionKey>,
    key: &Path,
    mut object: Buffer,
) -> Result<Buffer> {
    let header = parse_header(key, &object)?;
    let report_damage = |reason| BackupError::for_damage(key, reason);
    let report_wrong_key = |reason| BackupError::WrongKey { key: key.to_string(), reason };
    let body_end = object.len().checked_sub(TRAILER_BYTES).filter(|end| *end >= HEADER_BYTES);
    let body_end = body_end.ok_or_else(|| report_damage("it is truncated"))?;
    let is_intact = match (header.cipher.get(), encryption) {
        (NO_CIPHER, None) => object[body_end..] == compute_checksums(&object[..body_end], key),
        (AES_GCM_CIPHER, Some(encryption)) if encryption.id == header.key_id => {
            let (cipher, nonce) = encryption.build_cipher(&header.salt);
            cipher
                .open_in_place(nonce, build_aad(&header, key), &mut object[HEADER_BYTES..])
                .is_ok()
        }
        (AES_GCM_CIPHER, Some(_)) => {
            return Err(report_wrong_key("is encrypted with another key than that of --key-file"));
        }
        (AES_GCM_CIPHER, None) => {
            return Err(report_wrong_key("is encrypted; add the target with --key-file"));
        }
        (NO_CIPHER, Some(_)) => {
            return Err(report_wrong_key("is not encrypted, but the target has a key file"));
        }
        _ => return Err(report_damage("its cipher is unknown")),
    };
    if !is_intact {
        return Err(report_damage("it was truncated or altered, and fails its checksum"));
    }
    let payload_bytes = header.payload_bytes.get() as usize;
    let mut payload = buffers.acquire_buffer(payload_bytes);
    let length = zstd::bulk::Decompressor::new().and_then(|mut decompressor| {
        decompressor.decompress_to_buffer(&object[HEADER_BYTES..body_end], &mut *payload)
    });
    (length.ok() == Some(payload_bytes))
        .then_some(payload)
        .ok_or_else(|| report_damage("its payload does not decompress"))
}

/// Reads only the header, so the result is not authenticated.
pub fn parse_payload_bytes(key: &Path, prefix: &[u8]) -> Result<usize> {
    Ok(parse_header(key, prefix)?.payload_bytes.get() as usize)
}

fn parse_header(key: &Path, object: &[u8]) -> Result<Header> {
    let (header, _) = Header::read_from_prefix(object)
        .map_err(|_| BackupError::for_damage(key, "it is truncated"))?;
    if header.magic != MAGIC {
        return Err(BackupError::for_damage(key, "it does not start with pipevol's magic number"));
    }
    if header.version != FORMAT_VERSION {
        return Err(BackupError::UnknownFormat {
            key: key.to_string(),
            version: header.version.get(),
        });
    }
    if header.payload_bytes.get() as usize > MAX_PAYLOAD_BYTES {
        return Err(BackupError::for_damage(key, "its payload length exceeds the limit"));
    }
    Ok(header)
}

fn build_aad(header: &Header, key: &Path) -> Aad<Vec<u8>> {
    Aad::from([header.as_bytes(), key.as_ref().as_bytes()].concat())
}

fn compute_checksums(header_and_body: &[u8], key: &Path) -> [u8; TRAILER_BYTES] {
    let [first, second] =
        [header_and_body, key.as_ref().as_bytes()].map(|bytes| Checksum::compute(bytes).0);
    (u128::from(second) << 64 | u128::from(first)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngCore, SeedableRng};

    use super::*;

    #[test]
    fn pack_is_compressed_unless_its_sample_is_random() {
        let (buffers, key) = (BufferPool::default(), Path::from("pack"));
        // One block of each period is half zeros. A period of 4 would evade a stride of 32.
        for (period, max_percent) in [(1, 51), (4, 90), (usize::MAX, 101)] {
            let mut payload = vec![0; 8 << 20];
            StdRng::seed_from_u64(0).fill_bytes(&mut payload);
            let blocks = payload.chunks_mut(BLOCK_SIZE).skip(1).step_by(period);
            blocks.for_each(|block| block[..BLOCK_SIZE / 2].fill(0));
            let level = select_compression_level(&payload);
            assert_eq!(level == COPYING_LEVEL, period == usize::MAX, "period {period}");
            let sealed = seal_object(&buffers, None, &key, &payload);
            assert!(100 * sealed.len() < max_percent * payload.len(), "period {period}");
            let mut object = buffers.acquire_buffer(sealed.len());
            object.extend_from_slice(&sealed);
            assert!(*open_object(&buffers, None, &key, object).unwrap() == payload);
        }
    }
}
