//! Event loop, sockets, disks and fault injection.
