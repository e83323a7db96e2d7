//! The framing of vhost-user messages. No call blocks.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use pipevol_files::InheritedFile;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};
use vhost::vhost_user::message::{MAX_ATTACHED_FD_ENTRIES, MAX_MSG_SIZE, VhostUserHeaderFlag};
use vm_memory::ByteValued;
use zerocopy::{FromBytes, IntoBytes};

use super::{ProtocolError, check_value};

const PROTOCOL_VERSION: u32 = 1;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_ATTACHED_FD_ENTRIES));

/// The request code, the flags and the payload length, in native byte order.
type Header = [u32; 3];

#[derive(Debug, Default)]
pub struct Message {
    pub request: u32,
    /// Without the protocol version.
    pub flags: u32,
    pub payload: Vec<u8>,
    pub files: Vec<File>,
}

impl Message {
    /// A client awaits each reply, so a full socket is an error like any other.
    pub fn send_to_socket(&self, socket: impl AsFd) -> io::Result<()> {
        let header: Header =
            [self.request, self.flags | PROTOCOL_VERSION, self.payload.len() as u32];
        let bytes = [header.as_bytes(), &self.payload].concat();
        let descriptors: Vec<_> = self.files.iter().map(File::as_fd).collect();
        let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        if !descriptors.is_empty() {
            ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
        }
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        let sent_bytes = sendmsg(socket, &[IoSlice::new(&bytes)], &mut ancillary, flags)?;
        if sent_bytes == bytes.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }

    /// Removes a `T` from the start of the payload.
    pub(super) fn take_field<T: ByteValued + Default>(&mut self) -> Result<T, ProtocolError> {
        let length = self.payload.len();
        check_value("remaining payload length", length as u64, length >= size_of::<T>())?;
        let mut field = T::default();
        field.as_mut_slice().copy_from_slice(self.payload.drain(..size_of::<T>()).as_slice());
        Ok(field)
    }

    pub(super) fn take_file(&mut self) -> Result<File, ProtocolError> {
        (!self.files.is_empty()).then(|| self.files.remove(0)).ok_or(ProtocolError::MissingFile)
    }
}

/// Holds an incomplete message. It never reads past a message, so that each file descriptor stays
/// with its own.
#[derive(Default)]
pub struct MessageReader {
    bytes: Vec<u8>,
    files: Vec<File>,
}

/// The received part of a message, on its way to the next process.
#[derive(Serialize, Deserialize)]
pub struct InheritedMessage {
    bytes: Vec<u8>,
    files: Vec<InheritedFile>,
}

impl From<MessageReader> for InheritedMessage {
    fn from(MessageReader { bytes, files }: MessageReader) -> Self {
        Self { bytes, files: files.into_iter().map(InheritedFile).collect() }
    }
}

impl From<InheritedMessage> for MessageReader {
    fn from(InheritedMessage { bytes, files }: InheritedMessage) -> Self {
        Self { bytes, files: files.into_iter().map(|file| file.0).collect() }
    }
}

impl MessageReader {
    /// Fails with `WouldBlock` until a message is complete, and with `UnexpectedEof` after a close.
    pub fn receive_message(&mut self, socket: impl AsFd) -> io::Result<Message> {
        self.receive_prefix(&socket, size_of::<Header>())?;
        let ([request, flags, length], _) =
            Header::read_from_prefix(&self.bytes).expect("the header is complete");
        let version = flags & VhostUserHeaderFlag::VERSION.bits();
        check_value("protocol version", version, version == PROTOCOL_VERSION)
            .and(check_value("payload length", length, length as usize <= MAX_MSG_SIZE))
            .map_err(io::Error::other)?;
        self.receive_prefix(&socket, size_of::<Header>() + length as usize)?;
        let Self { mut bytes, files } = std::mem::take(self);
        let payload = bytes.split_off(size_of::<Header>());
        Ok(Message { request, flags: flags - version, payload, files })
    }

    fn receive_prefix(&mut self, socket: impl AsFd, length: usize) -> io::Result<()> {
        while self.bytes.len() < length {
            let mut buffer = vec![0; length - self.bytes.len()];
            let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
            let mut ancillary = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
            match recvmsg(&socket, &mut [IoSliceMut::new(&mut buffer)], &mut ancillary, flags)?
                .bytes
            {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                received_bytes => self.bytes.extend_from_slice(&buffer[..received_bytes]),
            }
            for message in ancillary.drain() {
                if let RecvAncillaryMessage::ScmRights(descriptors) = message {
                    self.files.extend(descriptors.map(File::from));
                }
            }
            let count = self.files.len();
            check_value("file descriptor count", count as u64, count <= MAX_ATTACHED_FD_ENTRIES)
                .map_err(io::Error::other)?;
        }
        Ok(())
    }
}
