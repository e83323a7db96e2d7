//! NBD client and load generator.
