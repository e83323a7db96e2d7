//! Sockets on an event loop: byte streams for the frontends, and framed links for replication.

mod acknowledgements;
mod connection;
mod handshake;
mod handshake_set;
mod link;
mod link_task;
mod listener;
mod offloadable_link;
mod receive_buffer;
mod record_cipher;
mod send_queue;
mod spool;
mod stream;
mod tls_record_key;
mod tls_records;
mod tls_socket;

pub use acknowledgements::count_unacknowledged_bytes;
pub use connection::Connection;
pub use handshake::{AcceptedLink, HandshakeError, LinkStream, LinkTarget};
pub use handshake_set::HandshakeSet;
pub use link::{Link, LinkConnector, LinkError};
pub use link_task::MessageHook;
pub use listener::LinkListener;
pub use offloadable_link::OffloadableLink;
pub use receive_buffer::ReceiveBuffer;
pub use send_queue::SendQueue;
pub use stream::Stream;
pub use tls_socket::TlsSocket;
