//! Sockets on an event loop: byte streams for the frontends, and framed links for replication.

mod connection;
mod handshake;
mod link;
mod listener;
mod receive_buffer;
mod send_queue;
mod stream;

pub use connection::Connection;
pub use handshake::{HandshakeError, LinkCredentials};
pub use link::{Link, LinkConnector, LinkError};
pub use listener::LinkListener;
pub use receive_buffer::ReceiveBuffer;
pub use send_queue::SendQueue;
pub use stream::Stream;
