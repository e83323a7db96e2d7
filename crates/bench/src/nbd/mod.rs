//! An NBD client: the fixed newstyle handshake, TLS and simple replies.

mod byte_queue;
mod connection;
mod handshake;
mod tls;
mod uri;

pub(crate) use connection::NbdConnection;
