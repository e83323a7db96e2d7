//! Control API types, client and configuration files.
