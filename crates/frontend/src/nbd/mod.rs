//! The Network Block Device (NBD) protocol.

pub mod wire;
