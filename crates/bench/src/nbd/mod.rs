//! An NBD client: the fixed newstyle handshake and simple replies.

mod connection;
mod handshake;
mod uri;

pub(crate) use connection::NbdConnection;
