//! Clients that record what they send and receive in a history checker.

mod group;
mod worker;
mod workload;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use pipevol_checker::{Checker, OperationId, Request, Violation};
use pipevol_protocol::{Operation, OperationError, Output, View, VolumeId};

pub use self::group::{ClientGroup, GroupReport};
pub use self::workload::WorkloadOptions;
use crate::transport::{iter_sequential, run_pipeline};
use crate::{ClientError, Command, CommandKind, Completion, Transport, connect};

#[derive(Debug, thiserror::Error)]
pub enum RecorderError {
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("operation {id} ({command:?}) got no reply within {timeout:?}")]
    MissingReply { id: OperationId, command: Command, timeout: Duration },
    #[error("fewer than {request_count} requests succeeded within {timeout:?}")]
    NoProgress { request_count: u64, timeout: Duration },
}

/// The history of one volume, which must be all zeros at first and have no other writer.
/// Clones share the history.
#[derive(Clone, Default)]
pub struct Recorder {
    checker: Arc<Mutex<Checker>>,
    volume: VolumeId,
}

impl Recorder {
    /// A recorder for another volume in the same checker, such as a clone.
    pub fn select_volume(&self, volume: VolumeId) -> Self {
        Self { volume, ..self.clone() }
    }

    /// The id of the volume in the checker. It need not be the id that the cluster uses.
    pub fn get_volume(&self) -> VolumeId {
        self.volume
    }

    /// For recording snapshots and power loss. Clients block while the guard exists.
    pub fn lock_checker(&self) -> MutexGuard<'_, Checker> {
        self.checker.lock().expect("a client thread panicked")
    }

    /// Starts clients that send random requests to `uri`, and reconnect when it disconnects them.
    pub fn start_clients(&self, uri: &str, options: WorkloadOptions) -> ClientGroup {
        ClientGroup::start(self, uri, options)
    }

    /// Reads and checks the first `size_bytes` of the export at `uri`, which serves `view`.
    pub fn check_content(
        &self,
        uri: &str,
        view: View,
        size_bytes: u64,
    ) -> Result<(), RecorderError> {
        run_pipeline(
            &mut *connect(uri)?,
            4,
            iter_sequential(CommandKind::Read, size_bytes),
            |transport, command| {
                self.submit_command(transport, view, command);
            },
            |completion| {
                self.record_completion(&completion)?;
                Ok(completion.result.map(drop)?)
            },
        )
    }

    fn submit_command(
        &self,
        transport: &mut dyn Transport<OperationId>,
        view: View,
        command: Command,
    ) -> OperationId {
        let Command { kind, offset, is_durable, .. } = command;
        let length = command.length.into();
        let request = match kind {
            CommandKind::Read => Request::Read { offset, length },
            CommandKind::Write => Request::Write { offset, length, is_durable },
            CommandKind::Flush => Request::Flush,
            CommandKind::Trim | CommandKind::WriteZeroes => {
                Request::Zero { offset, length, is_durable }
            }
        };
        let (id, operation) = self.lock_checker().invoke(self.volume, view, request);
        let buffer = transport.submit_command(command, id);
        if let Operation::Write { data, .. } = operation {
            buffer.copy_from_slice(&data);
        }
        id
    }

    fn record_completion(&self, completion: &Completion<OperationId>) -> Result<(), Violation> {
        let result = match (&completion.result, completion.command.kind) {
            (Ok(data), CommandKind::Read) => Ok(Output::Data([data.to_vec().into()].into())),
            (Ok(_), _) => Ok(Output::Done),
            // The checker treats all errors alike.
            (Err(_), _) => Err(OperationError::TimedOut),
        };
        self.lock_checker().complete(completion.context, &result)
    }
}
