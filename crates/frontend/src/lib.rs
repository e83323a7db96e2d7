//! Block protocols that clients speak to a controller.
