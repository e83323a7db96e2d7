//! A client that waits for each command.

use crate::transport::{
    ClientError, Command, CommandKind, Export, Transport, connect, run_pipeline,
};

/// After any error but [`ClientError::Failed`], connect again.
pub struct BlockClient(Box<dyn Transport<()>>);

impl BlockClient {
    pub fn connect(uri: &str) -> Result<Self, ClientError> {
        connect(uri).map(Self)
    }

    pub fn get_export(&self) -> Export {
        self.0.get_export()
    }

    pub fn read_at(&mut self, offset: u64, length: u32) -> Result<Vec<u8>, ClientError> {
        self.execute_command(Command::new(CommandKind::Read, offset, length), &[])
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<(), ClientError> {
        let command = Command::new(CommandKind::Write, offset, data.len() as u32);
        self.execute_command(command, data).map(drop)
    }

    pub fn flush(&mut self) -> Result<(), ClientError> {
        self.execute_command(Command::FLUSH, &[]).map(drop)
    }

    /// `data` is the payload of a write, and otherwise empty. Returns the data of a read.
    pub fn execute_command(
        &mut self,
        command: Command,
        data: &[u8],
    ) -> Result<Vec<u8>, ClientError> {
        let mut output = Vec::new();
        run_pipeline(
            &mut *self.0,
            1,
            [command],
            |transport, command| transport.submit_command(command, ()).copy_from_slice(data),
            |completion| completion.result.map(|data| output = data.to_vec()),
        )?;
        Ok(output)
    }
}
