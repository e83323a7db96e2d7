//! AES-256-XTS from AWS-LC, whose safe Rust interface lacks this mode.
#![allow(unsafe_code)]

use std::ptr::{NonNull, null, null_mut};

use aws_lc_sys::{
    EVP_CIPHER_CTX, EVP_CIPHER_CTX_free, EVP_CIPHER_CTX_new, EVP_Cipher, EVP_CipherInit_ex,
    EVP_aes_256_xts,
};
use bytes::{Bytes, BytesMut};
use pipevol_protocol::{BLOCK_SIZE, BlockIndex, DataKey, ShardIndex};

/// The `enc` argument that keeps a context's direction.
const SAME_DIRECTION: i32 = -1;

#[derive(Clone, Copy)]
pub enum Direction {
    Decrypt = 0,
    Encrypt = 1,
}

pub struct XtsContext(NonNull<EVP_CIPHER_CTX>);

// SAFETY: The context belongs to no thread, and is used only through `&mut self`.
unsafe impl Send for XtsContext {}

impl XtsContext {
    pub fn new(DataKey(key): &DataKey, direction: Direction) -> Self {
        // SAFETY: The library initializes its CPU features in this call. It has no precondition.
        unsafe { aws_lc_sys::CRYPTO_library_init() };
        // SAFETY: The call has no precondition.
        let context = Self(
            NonNull::new(unsafe { EVP_CIPHER_CTX_new() })
                .expect("cannot allocate a cipher context"),
        );
        // SAFETY: The context is valid, and the key has the cipher's 64 bytes, which the call copies.
        let status = unsafe {
            EVP_CipherInit_ex(
                context.0.as_ptr(),
                EVP_aes_256_xts(),
                null_mut(),
                key.as_flattened().as_ptr(),
                null(),
                direction as i32,
            )
        };
        assert_eq!(status, 1, "AES-256-XTS refuses a key with equal halves");
        context
    }

    /// Each block is one data unit, whose tweak is its index and its shard. A block of zeros stays as it is in
    /// both directions, because that is how a store returns a hole.
    pub fn transform_blocks(
        &mut self,
        shard: ShardIndex,
        first_block: BlockIndex,
        input: &[u8],
    ) -> Bytes {
        let (blocks, []) = input.as_chunks::<BLOCK_SIZE>() else {
            panic!("{} bytes are not whole blocks", input.len())
        };
        let mut output = BytesMut::with_capacity(input.len());
        for (index, block) in (first_block..).zip(blocks) {
            if *block == [0; BLOCK_SIZE] {
                output.extend_from_slice(block);
            } else {
                self.append_data_unit(
                    u128::from(shard.0) << 64 | u128::from(index),
                    block,
                    &mut output,
                );
            }
        }
        output.freeze()
    }

    fn append_data_unit(&mut self, tweak: u128, input: &[u8], output: &mut BytesMut) {
        let (context, tweak) = (self.0.as_ptr(), tweak.to_le_bytes());
        let destination = output.spare_capacity_mut()[..input.len()].as_mut_ptr().cast();
        // SAFETY: The context has a key, the tweak has 16 bytes, and `destination` has the length of `input`.
        let is_done = unsafe {
            EVP_CipherInit_ex(context, null(), null_mut(), null(), tweak.as_ptr(), SAME_DIRECTION)
                == 1
                && EVP_Cipher(context, destination, input.as_ptr(), input.len()) == 1
        };
        assert!(is_done, "AES-256-XTS failed on {} bytes", input.len());
        // SAFETY: The cipher has written these bytes.
        unsafe { output.set_len(output.len() + input.len()) };
    }
}

impl Drop for XtsContext {
    fn drop(&mut self) {
        // SAFETY: This is the only owner. The call also erases the key.
        unsafe { EVP_CIPHER_CTX_free(self.0.as_ptr()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored data depends on this. The expected bytes are from OpenSSL.
    #[test]
    fn blocks_have_the_documented_encoding() {
        let key = DataKey([[1; 32], [2; 32]]);
        let plaintext = [[7; BLOCK_SIZE], [0; BLOCK_SIZE], [7; BLOCK_SIZE]].concat();
        let ciphertext = XtsContext::new(&key, Direction::Encrypt).transform_blocks(
            ShardIndex(3),
            1000,
            &plaintext,
        );
        let ends = Vec::from_iter(
            ciphertext
                .chunks(BLOCK_SIZE)
                .map(|block| u128::from_be_bytes(*block.last_chunk().unwrap())),
        );
        assert_eq!(
            ends,
            [0x5f226355493f732414a2d6c693e5cb0e, 0, 0xf983180b3344cf3f87a27d1b572478f4]
        );
        let decrypted = XtsContext::new(&key, Direction::Decrypt).transform_blocks(
            ShardIndex(3),
            1000,
            &ciphertext,
        );
        assert!(decrypted == plaintext);
    }
}
