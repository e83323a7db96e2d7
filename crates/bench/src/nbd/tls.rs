//! TLS for `nbds` URIs. The data path's record layer would not work with every server: it
//! implements one cipher and accepts no session tickets.

use std::io::{self, Read, Write};
use std::path::PathBuf;

use pipevol_api::{NBD_CREDENTIAL_FILE_NAMES, load_client_tls_config};
use rustls::ClientConnection;
use rustls::pki_types::ServerName;

use super::byte_queue::ByteQueue;
use crate::ClientError;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct TlsOptions {
    /// Has libnbd's file names. The client's certificate and key are optional.
    pub certificate_directory: PathBuf,
    /// The name that the server's certificate must have.
    pub server_name: ServerName<'static>,
}

pub(super) struct TlsSession {
    connection: ClientConnection,
    pub encrypted_output: ByteQueue,
    pub encrypted_input: ByteQueue,
}

impl TlsSession {
    pub fn new(options: TlsOptions) -> Result<Box<Self>, ClientError> {
        let [ca_file, certificate_file, key_file] =
            NBD_CREDENTIAL_FILE_NAMES.map(|name| options.certificate_directory.join(name));
        let credential_files = (certificate_file.exists() || key_file.exists())
            .then_some((&*certificate_file, &*key_file));
        let config =
            load_client_tls_config(Some(&ca_file), credential_files).map_err(build_tls_error)?;
        let connection =
            ClientConnection::new(config.into(), options.server_name).map_err(build_tls_error)?;
        let (encrypted_output, encrypted_input) = Default::default();
        Ok(Box::new(Self { connection, encrypted_output, encrypted_input }))
    }

    /// The first read or write of the result performs the TLS handshake on the blocking `stream`.
    pub fn wrap_stream<'a>(&'a mut self, stream: &'a mut (impl Read + Write)) -> impl Read + Write {
        rustls::Stream::new(&mut self.connection, stream)
    }

    /// Moves a prefix of `plaintext`, bounded by the send buffer of rustls, to `encrypted_output`.
    pub fn encrypt_bytes(&mut self, plaintext: &mut ByteQueue) -> io::Result<()> {
        let length = self.connection.writer().write(plaintext.get_bytes())?;
        plaintext.take_bytes(length);
        self.queue_records()
    }

    /// Moves the contents of each complete record in `encrypted_input` to `plaintext`.
    pub fn decrypt_bytes(&mut self, plaintext: &mut ByteQueue) -> Result<(), ClientError> {
        let mut input = self.encrypted_input.take_bytes(self.encrypted_input.get_bytes().len());
        // An empty slice would signal the end of the stream. Nothing is read after `close_notify`.
        while !input.is_empty() && self.connection.read_tls(&mut input)? > 0 {
            let state = self.connection.process_new_packets().map_err(build_tls_error)?;
            let output = plaintext.append_space(state.plaintext_bytes_to_read());
            self.connection.reader().read_exact(output)?;
        }
        Ok(())
    }

    pub fn queue_close_notify(&mut self) -> io::Result<()> {
        self.connection.send_close_notify();
        self.queue_records()
    }

    fn queue_records(&mut self) -> io::Result<()> {
        while self.connection.wants_write() {
            self.connection.write_tls(&mut self.encrypted_output)?;
        }
        Ok(())
    }
}

pub(super) fn build_tls_error(cause: impl ToString) -> ClientError {
    ClientError::Tls(cause.to_string())
}
