//! Control API types, client and configuration files.

mod agent;
mod authority;
mod backoff;
mod backup;
mod client;
mod cluster;
mod config;
mod credentials;
mod diff;
mod disk;
mod error;
mod evidence;
mod export_names;
mod image;
mod join;
mod manager_list;
mod master_keys;
mod migration;
mod node_plugin;
mod node_protocol;
mod overview;
mod permissions;
mod problems;
mod project;
mod record_key;
mod recovery;
mod report_encoding;
mod schedule;
mod shutdown;
mod statistics;
mod tls;
mod transport;
pub mod units;
mod volume;

pub use agent::*;
pub use authority::*;
pub use backup::*;
pub use client::*;
pub use cluster::*;
pub use config::*;
pub use credentials::*;
pub use diff::*;
pub use disk::*;
pub use error::*;
pub use evidence::*;
pub use export_names::*;
pub use image::*;
pub use join::*;
pub use manager_list::STANDBYS_HEADER;
pub use master_keys::*;
pub use migration::*;
pub use node_plugin::*;
pub use node_protocol::*;
pub use overview::*;
pub use permissions::{ControllerHost, Permissions, Revocation, Revocations};
pub use problems::*;
pub use project::*;
pub use record_key::RecordKey;
pub use recovery::*;
pub use report_encoding::*;
pub use schedule::*;
pub use shutdown::*;
pub use statistics::*;
pub use tls::{
    SubjectFilter, TlsCredential, allow_role, install_tls_provider, load_client_tls_config,
};
pub use transport::{
    MAX_SERVER_WAIT, REQUEST_ID_HEADER, build_http_client, describe_root_cause, parse_server_urls,
};
pub use volume::*;
