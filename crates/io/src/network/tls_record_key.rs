//! Protects one TLS record with AES-128-GCM, in the format of TLS 1.3 (RFC 8446, section 5) or of
//! TLS 1.2 (RFC 5288).

use std::io;

use rustls::ConnectionTrafficSecrets;

use super::record_cipher::{CipherLibrary, NONCE_BYTES, RecordCipher, TAG_BYTES};
use super::tls_records::{APPLICATION_DATA, HEADER_BYTES, create_tls_error};

/// The start of a nonce is fixed. TLS 1.2 sends its end before the ciphertext.
const SALT_BYTES: usize = 4;
const EXPLICIT_NONCE_BYTES: usize = NONCE_BYTES - SALT_BYTES;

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
    cipher: RecordCipher,
    iv: [u8; NONCE_BYTES],
}

impl RecordKey {
    pub fn new(format: RecordFormat, (sequence, secrets): TrafficSecrets) -> io::Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(create_tls_error("the TLS cipher suite is not AES-128-GCM"));
        };
        let cipher = RecordCipher::new(CipherLibrary::select_fastest(), key.as_ref())
            .expect("the key has 128 bits");
        let iv = iv.as_ref().try_into().expect("the IV has the length of a nonce");
        Ok(Self { format, sequence, cipher, iv })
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
        let payload = &mut output[content_start..];
        let tag = self.use_additional_data(header, payload.len(), |cipher, additional_data| {
            cipher.seal_payload(nonce, additional_data, payload)
        });
        output.extend_from_slice(&tag);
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
        let payload = self.use_additional_data(header, payload_bytes, |cipher, additional_data| {
            cipher.open_payload(nonce, additional_data, window, start)
        });
        let payload = payload.ok_or_else(create_error)?;
        if self.format == RecordFormat::Tls12 {
            return Ok((header[0], payload));
        }
        let type_index = payload.iter().rposition(|byte| *byte != 0).ok_or_else(create_error)?;
        Ok((payload[type_index], &payload[..type_index]))
    }

    fn compute_nonce(&self) -> [u8; NONCE_BYTES] {
        let (mut nonce, masks) = (self.iv, self.sequence.to_be_bytes());
        nonce[SALT_BYTES..].iter_mut().zip(masks).for_each(|(byte, mask)| *byte ^= mask);
        nonce
    }

    /// Also advances the sequence number.
    fn use_additional_data<T>(
        &mut self,
        header: [u8; HEADER_BYTES],
        payload_bytes: usize,
        run_cipher: impl FnOnce(&RecordCipher, &[u8]) -> T,
    ) -> T {
        let sequence = self.sequence.to_be_bytes();
        self.sequence += 1;
        if self.format == RecordFormat::Tls13 {
            return run_cipher(&self.cipher, &header);
        }
        let data = [&sequence[..], &header[..3], &(payload_bytes as u16).to_be_bytes()].concat();
        run_cipher(&self.cipher, &data)
    }
}

fn build_header(content_type: u8, body_bytes: usize) -> [u8; HEADER_BYTES] {
    let [high, low] = (body_bytes as u16).to_be_bytes();
    [content_type, 3, 3, high, low]
}
