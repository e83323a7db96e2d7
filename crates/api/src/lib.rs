//! Control API types, client and configuration files.

mod agent;
mod authority;
mod client;
mod cluster;
mod config;
mod credentials;
mod error;
mod join;
mod node_protocol;
mod statistics;
mod tls;
mod transport;
mod volume;

pub use agent::*;
pub use authority::*;
pub use client::*;
pub use cluster::*;
pub use config::*;
pub use credentials::*;
pub use error::*;
pub use join::*;
pub use node_protocol::*;
pub use statistics::*;
pub use tls::{SubjectFilter, TlsCredential, allow_role};
pub use transport::{
    MAX_SERVER_WAIT, REQUEST_ID_HEADER, build_http_client, describe_root_cause, parse_server_urls,
};
pub use volume::*;
