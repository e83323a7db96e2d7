//! Protects one TLS record with AES-128-GCM, in the format of TLS 1.3 (RFC 8446, section 5) or of
//! TLS 1.2 (RFC 5288). AWS-LC's cipher uses AVX-512, and then takes half the time of ring's.

use std::io;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::ConnectionTrafficSecrets;

use super::tls_records::{APPLICATION_DATA, HEADER_BYTES, create_tls_error};

const TAG_BYTES: usize = 16;
/// The start of a nonce is fixed. TLS 1.2 sends its end before the ciphertext.
const SALT_BYTES: usize = 4;
const EXPLICIT_NONCE_BYTES: usize = NONCE_LEN - SALT_BYTES;

/// The sequence number of the next record, and the key.
pub(super) type TrafficSecrets = (u64, ConnectionTrafficSecrets);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RecordFormat {
    Tls12,
    Tls13,
}

pub(super) struct RecordKey {
    pub format: RecordFormat,
    pub sequence: u64,
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
}

impl RecordKey {
    pub fn new(format: RecordFormat, (sequence, secrets): TrafficSecrets) -> io::Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(create_tls_error("the TLS cipher suite is not AES-128-GCM"));
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key has 128 bits");
        let iv = iv.as_ref().try_into().expect("the IV has the length of a nonce");
        Ok(Self { format, sequence, key: LessSafeKey::new(key), iv })
    }

    pub fn seal_record(
        &mut self,
        output: &mut Vec<u8>,
        content_type: u8,
        append_content: impl FnOnce(&mut Vec<u8>),
    ) {
        let (start, nonce) = (output.len(), self.compute_nonce());
        output.extend_from_slice(&[0; HEADER_BYTES]);
        if self.format == RecordFormat::Tls12 {
            output.extend_from_slice(&nonce[SALT_BYTES..]);
        }
        let content_start = output.len();
        append_content(output);
        let outer_type = match self.format {
            RecordFormat::Tls12 => content_type,
            RecordFormat::Tls13 => {
                output.push(content_type);
                APPLICATION_DATA
            }
        };
        let header = build_header(outer_type, output.len() - start - HEADER_BYTES + TAG_BYTES);
        output[start..][..HEADER_BYTES].copy_from_slice(&header);
        let (nonce, payload) = (Nonce::assume_unique_for_key(nonce), &mut output[content_start..]);
        let tag = self.use_additional_data(header, payload.len(), |key, additional_data| {
            key.seal_in_place_separate_tag(nonce, additional_data, payload)
        });
        output.extend_from_slice(tag.expect("a record is within AES-GCM's limit").as_ref());
    }

    /// The record without its header is `window[body_start..]`. Returns the content type, and the
    /// content, which starts `window`.
    pub fn open_record<'a>(
        &mut self,
        header: [u8; HEADER_BYTES],
        window: &'a mut [u8],
        body_start: usize,
    ) -> io::Result<(u8, &'a [u8])> {
        let create_error = || create_tls_error(rustls::Error::DecryptError);
        let (mut nonce, mut start) = (self.compute_nonce(), body_start);
        if self.format == RecordFormat::Tls12 {
            start += EXPLICIT_NONCE_BYTES;
            nonce[SALT_BYTES..]
                .copy_from_slice(window.get(body_start..start).ok_or_else(create_error)?);
        }
        let payload_bytes = window.len().saturating_sub(start + TAG_BYTES);
        let payload = self.use_additional_data(header, payload_bytes, |key, additional_data| {
            key.open_within(Nonce::assume_unique_for_key(nonce), additional_data, window, start..)
        });
        let payload = payload.map_err(|_| create_error())?;
        if self.format == RecordFormat::Tls12 {
            return Ok((header[0], payload));
        }
        let type_index = payload.iter().rposition(|byte| *byte != 0).ok_or_else(create_error)?;
        Ok((payload[type_index], &payload[..type_index]))
    }

    fn compute_nonce(&self) -> [u8; NONCE_LEN] {
        let (mut nonce, masks) = (self.iv, self.sequence.to_be_bytes());
        nonce[SALT_BYTES..].iter_mut().zip(masks).for_each(|(byte, mask)| *byte ^= mask);
        nonce
    }

    /// Also advances the sequence number.
    fn use_additional_data<T>(
        &mut self,
        header: [u8; HEADER_BYTES],
        payload_bytes: usize,
        run_cipher: impl FnOnce(&LessSafeKey, Aad<&[u8]>) -> T,
    ) -> T {
        let sequence = self.sequence.to_be_bytes();
        self.sequence += 1;
        if self.format == RecordFormat::Tls13 {
            return run_cipher(&self.key, Aad::from(&header[..]));
        }
        let data = [&sequence[..], &header[..3], &(payload_bytes as u16).to_be_bytes()].concat();
        run_cipher(&self.key, Aad::from(&data[..]))
    }
}

fn build_header(content_type: u8, body_bytes: usize) -> [u8; HEADER_BYTES] {
    let [high, low] = (body_bytes as u16).to_be_bytes();
    [content_type, 3, 3, high, low]
}
