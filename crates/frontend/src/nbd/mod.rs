//! The server side of the Network Block Device (NBD) protocol, without I/O.
//!
//! A connection starts as a [`Handshake`], which ends in a [`Transmission`]. In both phases the
//! caller asks `parse_message_length` how long the next message is, receives until it has that many
//! bytes (asking again as they arrive), and passes exactly that message on. Every length is checked
//! against a limit before the caller allocates for it.
//!
//! [`client`] has the other side of the handshake.

mod block_status;
pub mod client;
mod description;
mod handshake;
mod transmission;
pub mod wire;

pub use description::ExportDescription;
pub use handshake::{Export, Handshake, HandshakeStep};
pub use transmission::{ClientMessage, ReplyContext, ReplyWriter, Transmission};

/// A client error that has no reply. The caller must close the connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("unknown client flags {0:#x}")]
    ClientFlags(u32),
    #[error("invalid magic number {0:#x}")]
    Magic(u64),
    #[error("message payload of {length} bytes exceeds the limit of {limit} bytes")]
    Oversized { length: u32, limit: u32 },
    #[error("the client sent more than {0} options")]
    TooManyOptions(usize),
    #[error("NBD_OPT_EXPORT_NAME names an unknown export")]
    UnknownExport,
    #[error("NBD_OPT_EXPORT_NAME precedes NBD_OPT_STARTTLS, and the export requires TLS")]
    TlsRequired,
}

/// Returns the length of a message that has the header `H` and `length` bytes of payload.
fn compute_message_length<H>(length: u32, limit: u32) -> Result<usize, ProtocolError> {
    if length > limit {
        return Err(ProtocolError::Oversized { length, limit });
    }
    Ok(size_of::<H>() + length as usize)
}
