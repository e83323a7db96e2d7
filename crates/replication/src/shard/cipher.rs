//! The boundary between a client's plaintext and everything else in a shard. Queued changes and replies hold
//! plaintext. The log, the links and the stores hold ciphertext, so replays, rebuilds and checks need no key.

use bytes::Bytes;
use pipevol_protocol::{
    BLOCK_SIZE, BlockData, BlockIndex, Encryption, Mutation, OperationError, ShardIndex,
};

use crate::exchange::ShardOutput;
use crate::xts::{Direction, XtsContext};

enum State {
    Unencrypted,
    Locked,
    Unlocked { encryptor: XtsContext, decryptor: XtsContext },
}

pub(super) struct ShardCipher {
    shard: ShardIndex,
    state: State,
}

impl ShardCipher {
    /// It is locked until it is configured.
    pub fn new(shard: ShardIndex) -> Self {
        Self { shard, state: State::Locked }
    }

    /// A volume's key never changes, so it outlasts a manager that lacks it.
    pub fn configure(&mut self, encryption: Option<Encryption>) {
        self.state = match (&self.state, encryption) {
            (State::Unlocked { .. }, _) => return,
            (_, None) => State::Unencrypted,
            (_, Some(Encryption::Locked)) => State::Locked,
            (_, Some(Encryption::Key(key))) => State::Unlocked {
                encryptor: XtsContext::new(&key, Direction::Encrypt),
                decryptor: XtsContext::new(&key, Direction::Decrypt),
            },
        };
    }

    pub fn is_locked(&self) -> bool {
        matches!(self.state, State::Locked)
    }

    /// The cipher must not be locked.
    pub fn encrypt_mutation(&mut self, mutation: Mutation) -> Mutation {
        match (&mut self.state, mutation) {
            (State::Locked, _) => panic!("a change was admitted without the volume's key"),
            (State::Unlocked { encryptor, .. }, Mutation::Write { first_block, data }) => {
                let data = BlockData::new(encryptor.transform_blocks(
                    self.shard,
                    first_block,
                    &data.bytes,
                ));
                Mutation::Write { first_block, data }
            }
            (_, mutation) => mutation,
        }
    }

    pub fn decrypt_blocks(
        &mut self,
        first_block: BlockIndex,
        bytes: Bytes,
    ) -> Result<Bytes, OperationError> {
        match &mut self.state {
            State::Unencrypted => Ok(bytes),
            State::Locked => Err(OperationError::MissingKey),
            State::Unlocked { decryptor, .. } => {
                Ok(decryptor.transform_blocks(self.shard, first_block, &bytes))
            }
        }
    }

    pub fn decrypt_output(
        &mut self,
        mut block: BlockIndex,
        mut output: ShardOutput,
    ) -> Result<ShardOutput, OperationError> {
        if let ShardOutput::Data(buffers) = &mut output {
            for buffer in buffers {
                *buffer = self.decrypt_blocks(block, std::mem::take(buffer))?;
                block += (buffer.len() / BLOCK_SIZE) as u64;
            }
        }
        Ok(output)
    }
}
