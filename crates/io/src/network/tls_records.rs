//! The TLS record layer.
//!
//! rustls runs the handshake and the key schedule, and hands over the traffic keys as it does for
//! kernel TLS. Its own record layer would allocate for each record and copy each byte twice in each
//! direction. Here a sent byte is copied once, and a received one is decrypted within the buffer
//! that the socket filled.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::os::fd::BorrowedFd;

use bytes::{Buf, BytesMut};
use rustls::kernel::KernelConnection;
use rustls::{AlertDescription, ExtractedSecrets, ProtocolVersion};

use super::stream::{SocketProgress, create_closed_error, receive_bytes, send_slices};
use super::tls_record_key::{RecordFormat, RecordKey, TrafficSecrets};

pub(super) const HEADER_BYTES: usize = 5;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
pub(super) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_PLAINTEXT_BYTES + 256;
/// The plaintext of one system call. Its ciphertext stays in the CPU cache until it is sent.
const MAX_BATCH_BYTES: usize = 32 * MAX_PLAINTEXT_BYTES;
/// Below the limit of 2^24.5 for AES-GCM (RFC 8446, section 5.5).
const MAX_RECORDS_PER_KEY: u64 = 1 << 23;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
pub(super) const APPLICATION_DATA: u8 = 23;
const WARNING_LEVEL: u8 = 1;
const CLOSE_NOTIFY: u8 = 0;
const KEY_UPDATE: u8 = 24;

thread_local! {
    /// A connection keeps this buffer only while its socket is full.
    static SEND_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Erases the side of a [`KernelConnection`].
trait KeySchedule: Send + Sync {
    fn update_send_secret(&mut self) -> Result<TrafficSecrets, rustls::Error>;
    fn update_receive_secret(&mut self) -> Result<TrafficSecrets, rustls::Error>;
}

impl<Side: Send + Sync> KeySchedule for KernelConnection<Side> {
    fn update_send_secret(&mut self) -> Result<TrafficSecrets, rustls::Error> {
        self.update_tx_secret()
    }

    fn update_receive_secret(&mut self) -> Result<TrafficSecrets, rustls::Error> {
        self.update_rx_secret()
    }
}

pub(super) struct RecordLayer {
    key_schedule: Box<dyn KeySchedule>,
    send_key: RecordKey,
    receive_key: RecordKey,
    is_key_update_requested: bool,
    unsent_batch: Option<SealedBatch>,
    /// The ciphertext that the latest successful `send` passed to the socket.
    pub last_send_bytes: usize,
    /// The start of a record whose end has not arrived.
    partial_record: Vec<u8>,
    /// Plaintext that did not fit in the receiver's buffer.
    surplus: BytesMut,
    is_receive_closed: bool,
}

struct SealedBatch {
    records: Vec<u8>,
    sent_bytes: usize,
    plaintext_bytes: usize,
}

impl std::fmt::Debug for RecordLayer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("RecordLayer")
    }
}

impl RecordLayer {
    pub fn new<Side: Send + Sync + 'static>(
        (secrets, key_schedule): (ExtractedSecrets, KernelConnection<Side>),
    ) -> io::Result<Box<Self>> {
        let format = match key_schedule.protocol_version() {
            ProtocolVersion::TLSv1_2 => RecordFormat::Tls12,
            _ => RecordFormat::Tls13,
        };
        Ok(Box::new(Self {
            key_schedule: Box::new(key_schedule),
            send_key: RecordKey::new(format, secrets.tx)?,
            receive_key: RecordKey::new(format, secrets.rx)?,
            is_key_update_requested: false,
            unsent_batch: None,
            last_send_bytes: 0,
            partial_record: Vec::new(),
            surplus: BytesMut::new(),
            is_receive_closed: false,
        }))
    }

    /// Counts plaintext as sent only once its whole batch is in the socket. Until then, each call
    /// must start with the same bytes.
    pub fn send(
        &mut self,
        socket: BorrowedFd<'_>,
        slices: &[IoSlice<'_>],
    ) -> io::Result<SocketProgress> {
        let mut batch = self.unsent_batch.take().map_or_else(|| self.seal_batch(slices), Ok)?;
        let unsent = IoSlice::new(&batch.records[batch.sent_bytes..]);
        self.last_send_bytes = send_slices(socket, &[unsent])?.byte_count;
        batch.sent_bytes += self.last_send_bytes;
        if batch.sent_bytes < batch.records.len() {
            self.unsent_batch = Some(batch);
            return Ok(SocketProgress { byte_count: 0, is_exhausted: true });
        }
        SEND_BUFFER.set(batch.records);
        Ok(SocketProgress { byte_count: batch.plaintext_bytes, is_exhausted: false })
    }

    /// No batch may be partly sent.
    pub fn send_close_notify(&mut self, socket: BorrowedFd<'_>) -> io::Result<()> {
        let mut record = Vec::new();
        let append_alert = |output: &mut Vec<u8>| output.extend([WARNING_LEVEL, CLOSE_NOTIFY]);
        self.send_key.seal_record(&mut record, ALERT, append_alert);
        send_slices(socket, &[IoSlice::new(&record)]).map(drop)
    }

    fn seal_batch(&mut self, slices: &[IoSlice<'_>]) -> io::Result<SealedBatch> {
        let mut records = SEND_BUFFER.take();
        records.clear();
        // TLS 1.2 has no key update.
        let is_key_exhausted = self.send_key.format == RecordFormat::Tls13
            && self.send_key.sequence >= MAX_RECORDS_PER_KEY;
        if self.is_key_update_requested || is_key_exhausted {
            let append_message = |output: &mut Vec<u8>| output.extend([KEY_UPDATE, 0, 0, 1, 0]);
            self.send_key.seal_record(&mut records, HANDSHAKE, append_message);
            let secrets = self.key_schedule.update_send_secret().map_err(io::Error::other)?;
            (self.send_key, self.is_key_update_requested) =
                (RecordKey::new(RecordFormat::Tls13, secrets)?, false);
        }
        let plaintext_bytes = MAX_BATCH_BYTES.min(slices.iter().map(|slice| slice.len()).sum());
        let (mut slices, mut remainder) = (slices.iter(), &[][..]);
        for offset in (0..plaintext_bytes).step_by(MAX_PLAINTEXT_BYTES) {
            self.send_key.seal_record(&mut records, APPLICATION_DATA, |output| {
                let end = output.len() + MAX_PLAINTEXT_BYTES.min(plaintext_bytes - offset);
                while output.len() + remainder.len() < end {
                    output.extend_from_slice(remainder);
                    remainder = slices.next().expect("the slices hold plaintext_bytes");
                }
                let (head, tail) = remainder.split_at(end - output.len());
                output.extend_from_slice(head);
                remainder = tail;
            });
        }
        Ok(SealedBatch { records, sent_bytes: 0, plaintext_bytes })
    }

    /// May exceed `limit_bytes` by up to two records, but never the capacity of `buffer`.
    pub fn receive(
        &mut self,
        socket: BorrowedFd<'_>,
        buffer: &mut BytesMut,
        limit_bytes: usize,
    ) -> io::Result<SocketProgress> {
        let mut is_exhausted = false;
        if self.surplus.is_empty() {
            let required_bytes = self.partial_record.len() + MAX_RECORD_BYTES;
            if buffer.capacity() - buffer.len() >= required_bytes {
                return self.receive_records(socket, buffer, limit_bytes);
            }
            let mut surplus = BytesMut::with_capacity(required_bytes);
            is_exhausted = self.receive_records(socket, &mut surplus, limit_bytes)?.is_exhausted;
            self.surplus = surplus;
        }
        let byte_count = limit_bytes.min(self.surplus.len());
        buffer.extend_from_slice(&self.surplus[..byte_count]);
        self.surplus.advance(byte_count);
        if self.surplus.is_empty() {
            self.surplus = BytesMut::new();
        }
        Ok(SocketProgress { byte_count, is_exhausted: is_exhausted && self.surplus.is_empty() })
    }

    /// After an error, `buffer` has its earlier contents and nothing more can be received.
    fn receive_records(
        &mut self,
        socket: BorrowedFd<'_>,
        buffer: &mut BytesMut,
        limit_bytes: usize,
    ) -> io::Result<SocketProgress> {
        if self.is_receive_closed {
            return Err(create_closed_error());
        }
        let start = buffer.len();
        buffer.extend_from_slice(&self.partial_record);
        let limit_bytes = limit_bytes.max(MAX_RECORD_BYTES).min(buffer.capacity() - buffer.len());
        let result = receive_bytes(socket, buffer, limit_bytes).and_then(|received| {
            let byte_count = self.open_records(&mut buffer[start..])?;
            let is_exhausted = received.is_exhausted && !self.is_receive_closed;
            Ok(SocketProgress { byte_count, is_exhausted })
        });
        buffer.truncate(start + result.as_ref().map_or(0, |transfer| transfer.byte_count));
        self.is_receive_closed |= result.is_err();
        result
    }

    /// Moves the application data of all complete records to the start of `bytes` while it
    /// decrypts them, and returns its length.
    fn open_records(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let (mut plaintext_end, mut record_start) = (0, 0);
        while !self.is_receive_closed
            && let Some(&header) = bytes[record_start..].first_chunk()
        {
            let record_end = record_start + parse_record_length(header)?;
            let Some(window) = bytes.get_mut(plaintext_end..record_end) else { break };
            let ciphertext_start = record_start + HEADER_BYTES - plaintext_end;
            match self.receive_key.open_record(header, window, ciphertext_start)? {
                (APPLICATION_DATA, content) => plaintext_end += content.len(),
                (content_type, content) => self.handle_control_record(content_type, content)?,
            }
            record_start = record_end;
        }
        self.partial_record.clear();
        self.partial_record.extend_from_slice(&bytes[record_start..]);
        Ok(plaintext_end)
    }

    fn handle_control_record(&mut self, content_type: u8, content: &[u8]) -> io::Result<()> {
        match (content_type, content) {
            (HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, is_requested @ (0 | 1)]) => {
                let secrets = self.key_schedule.update_receive_secret();
                self.receive_key =
                    RecordKey::new(RecordFormat::Tls13, secrets.map_err(io::Error::other)?)?;
                self.is_key_update_requested |= is_requested == 1;
            }
            (ALERT, &[_, CLOSE_NOTIFY]) => self.is_receive_closed = true,
            (ALERT, &[_, code]) => {
                let alert = rustls::Error::AlertReceived(AlertDescription::from(code));
                return Err(create_tls_error(alert));
            }
            _ => return Err(create_tls_error("unexpected TLS message after the handshake")),
        }
        Ok(())
    }
}

/// The result includes the header.
pub(super) fn parse_record_length(header: [u8; HEADER_BYTES]) -> io::Result<usize> {
    let record_bytes = HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]));
    if header[1] != 3 || record_bytes > MAX_RECORD_BYTES {
        return Err(create_tls_error("invalid TLS record header"));
    }
    Ok(record_bytes)
}

pub(super) fn create_tls_error(
    cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}
