//! AES-128-GCM from the library that is faster on this CPU. See `journal/record-cipher.md`.

use aws_lc_rs::aead as aws_aead;
use ring::aead as ring_aead;

pub(super) const NONCE_BYTES: usize = 12;
pub(super) const TAG_BYTES: usize = 16;

#[derive(Clone, Copy, Debug)]
pub(super) enum CipherLibrary {
    AwsLc,
    Ring,
}

impl CipherLibrary {
    /// AWS-LC uses the vector AES instructions only with AVX-512, and ring only with AVX2.
    pub fn select_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
            return Self::Ring;
        }
        Self::AwsLc
    }
}

pub(super) enum RecordCipher {
    AwsLc(aws_aead::LessSafeKey),
    Ring(Box<ring_aead::LessSafeKey>),
}

/// The libraries have the same interface, with distinct types. `$aead` names the module of `$key`.
macro_rules! use_key {
    ($cipher:expr, |$aead:ident, $key:ident| $body:expr) => {
        match $cipher {
            RecordCipher::AwsLc($key) => {
                use aws_aead as $aead;
                $body
            }
            RecordCipher::Ring($key) => {
                use ring_aead as $aead;
                $body
            }
        }
    };
}

impl RecordCipher {
    /// Returns `None` unless `key` has 128 bits.
    pub fn new(library: CipherLibrary, key: &[u8]) -> Option<Self> {
        Some(match library {
            CipherLibrary::AwsLc => {
                let key = aws_aead::UnboundKey::new(&aws_aead::AES_128_GCM, key).ok()?;
                Self::AwsLc(aws_aead::LessSafeKey::new(key))
            }
            CipherLibrary::Ring => {
                let key = ring_aead::UnboundKey::new(&ring_aead::AES_128_GCM, key).ok()?;
                Self::Ring(ring_aead::LessSafeKey::new(key).into())
            }
        })
    }

    /// Encrypts `payload` in place, and returns its tag. `nonce` must be unique for the key.
    pub fn seal_payload(
        &self,
        nonce: [u8; NONCE_BYTES],
        additional_data: &[u8],
        payload: &mut [u8],
    ) -> [u8; TAG_BYTES] {
        use_key!(self, |aead, key| {
            let nonce = aead::Nonce::assume_unique_for_key(nonce);
            let tag = key
                .seal_in_place_separate_tag(nonce, aead::Aad::from(additional_data), payload)
                .expect("a record is within AES-GCM's limit");
            tag.as_ref().try_into().expect("a tag has 128 bits")
        })
    }

    /// Decrypts the ciphertext and tag in `window[start..]` to the start of `window`. Returns the
    /// plaintext, or `None` if it is not authentic.
    pub fn open_payload<'a>(
        &self,
        nonce: [u8; NONCE_BYTES],
        additional_data: &[u8],
        window: &'a mut [u8],
        start: usize,
    ) -> Option<&'a mut [u8]> {
        use_key!(self, |aead, key| {
            let nonce = aead::Nonce::assume_unique_for_key(nonce);
            key.open_within(nonce, aead::Aad::from(additional_data), window, start..).ok()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The other tests of TLS run only the library that the CPU selects.
    #[test]
    fn each_library_opens_only_the_intact_payloads_of_the_other() {
        let [aws, ring] = [CipherLibrary::AwsLc, CipherLibrary::Ring]
            .map(|library| RecordCipher::new(library, &[7; 16]).unwrap());
        let (nonce, start) = ([3; NONCE_BYTES], 27);
        for (sender, receiver) in [(&aws, &ring), (&ring, &aws)] {
            for length in [0, 1, 17, 4096, 16385] {
                let plaintext = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
                let mut window = [&vec![0; start], &plaintext[..]].concat();
                let tag = sender.seal_payload(nonce, b"header", &mut window[start..]);
                window.extend(tag);
                let open = |additional_data, mut window: Vec<u8>| {
                    let payload = receiver.open_payload(nonce, additional_data, &mut window, start);
                    payload.map(|payload| payload.to_vec())
                };
                assert_eq!(open(b"header", window.clone()), Some(plaintext));
                assert_eq!(open(b"HEADER", window.clone()), None);
                assert_eq!(open(b"header", window[..start + TAG_BYTES - 1].to_vec()), None);
                window[start] ^= 1;
                assert_eq!(open(b"header", window), None);
            }
        }
    }
}
