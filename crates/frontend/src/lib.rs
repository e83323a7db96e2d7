//! Block protocols that clients speak to a controller.

pub mod nbd;
