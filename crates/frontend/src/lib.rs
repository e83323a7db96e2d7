//! Block protocols that clients speak to a controller.
//!
//! A frontend only translates: client messages into [`pipevol_protocol::Operation`]s, and results
//! into replies. It never waits for a client, and the request logic (range checks, splitting,
//! deadlines) is behind that interface, so every frontend shares it.

pub mod nbd;
pub mod vhost_user;
