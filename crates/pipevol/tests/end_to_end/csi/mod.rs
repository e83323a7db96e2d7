//! The CSI plugin as a process: the specification's errors, repeated calls, and kills in the middle of a call.

mod controller;
mod loop_mapper;
mod node;
mod restarts;

use std::fmt::Debug;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use pipevol::block_on;
use pipevol_csi::proto::controller_client::ControllerClient;
use pipevol_csi::proto::identity_client::IdentityClient;
use pipevol_csi::proto::node_client::NodeClient;
use pipevol_csi::proto::volume_capability::{AccessMode, AccessType, Mode, Mount};
use pipevol_csi::proto::*;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};

use crate::harness::*;

/// Calls a method of a plugin's `controller`, `node` or `identity` client.
macro_rules! call {
    ($plugin:expr, $service:ident.$method:ident($request:expr)) => {
        pipevol::block_on($plugin.$service.clone().$method($request))
            .map(tonic::Response::into_inner)
    };
}

/// Returns the response of a call that must succeed, and give the same again.
macro_rules! call_twice {
    ($plugin:expr, $service:ident.$method:ident($request:expr)) => {{
        let [first, second] =
            [(); 2].map(|()| call!($plugin, $service.$method($request.clone())).unwrap());
        assert_eq!(first, second);
        first
    }};
}
use {call, call_twice};

struct Plugin {
    process: ChildProcess,
    identity: IdentityClient<Channel>,
    controller: ControllerClient<Channel>,
    node: NodeClient<Channel>,
}

impl Plugin {
    fn start(cluster: &TestCluster) -> Self {
        Self::start_with_config(cluster, &cluster.get_client_config_path(), |_| {})
    }

    fn start_with_config(
        cluster: &TestCluster,
        config: &Path,
        configure: impl FnOnce(&mut Command),
    ) -> Self {
        let name = format!("csi-{:08x}", rand::random::<u32>());
        let endpoint = format!("unix://{}/{name}.sock", cluster.get_directory().display());
        let mut command = Command::new(EXECUTABLE);
        command.arg("csi").env("CSI_ENDPOINT", &endpoint).env("PIPEVOL_CONFIG", config);
        command.env("PIPEVOL_MAPPER_SOCKET", get_mapper_socket(cluster));
        configure(
            command.stderr(File::create(cluster.get_directory().join(name + ".log")).unwrap()),
        );
        let (process, endpoint) =
            (ChildProcess::spawn(&mut command), Endpoint::try_from(endpoint).unwrap());
        let channel = wait_until(|| block_on(endpoint.connect()), Result::is_ok).unwrap();
        let (identity, controller) =
            (IdentityClient::new(channel.clone()), ControllerClient::new(channel.clone()));
        Self { process, identity, controller, node: NodeClient::new(channel) }
    }

    /// Creates a volume of that size, and publishes it on `controller-1`.
    fn create_published_volume(&self, name: &str, size_bytes: u64) {
        call!(self, controller.create_volume(build_creation(name, size_bytes))).unwrap();
        call!(self, controller.controller_publish_volume(build_publication(name, "controller-1")))
            .unwrap();
    }
}

fn get_mapper_socket(cluster: &TestCluster) -> PathBuf {
    cluster.get_directory().join("mapper.sock")
}

#[track_caller]
fn assert_error<T: Debug>(result: Result<T, Status>, expected_code: Code, expected_text: &str) {
    let error = result.unwrap_err();
    assert_eq!(error.code(), expected_code, "{error}");
    assert_contains(error.message(), expected_text);
}

/// The file system `block` gives a block volume.
fn build_capability(file_system: &str, mode: Mode) -> VolumeCapability {
    let access_type = match file_system {
        "block" => AccessType::Block(Empty {}),
        name => {
            AccessType::Mount(Mount { fs_type: name.into(), mount_flags: vec!["nosuid".into()] })
        }
    };
    VolumeCapability {
        access_type: Some(access_type),
        access_mode: Some(AccessMode { mode: mode.into() }),
    }
}

fn build_range(required_bytes: u64, limit_bytes: u64) -> Option<CapacityRange> {
    Some(CapacityRange { required_bytes: required_bytes as i64, limit_bytes: limit_bytes as i64 })
}

fn build_creation(name: &str, size_bytes: u64) -> CreateVolumeRequest {
    CreateVolumeRequest {
        name: name.into(),
        capacity_range: build_range(size_bytes, 0),
        volume_capabilities: vec![build_capability("", Mode::SingleNodeWriter)],
        ..Default::default()
    }
}

/// `source` is the id of a snapshot or of a volume.
fn build_copy(name: &str, size_bytes: u64, source: &str) -> CreateVolumeRequest {
    let build_kind = if source.contains('@') {
        content_source::Kind::Snapshot
    } else {
        content_source::Kind::Volume
    };
    let kind = Some(build_kind(content_source::Reference { id: source.into() }));
    CreateVolumeRequest {
        volume_content_source: Some(ContentSource { kind }),
        ..build_creation(name, size_bytes)
    }
}

fn build_publication(volume: &str, node: &str) -> ControllerPublishRequest {
    let volume_capability = Some(build_capability("", Mode::SingleNodeWriter));
    ControllerPublishRequest { volume_id: volume.into(), node_id: node.into(), volume_capability }
}

fn build_unpublication(volume: &str, node: &str) -> ControllerUnpublishRequest {
    ControllerUnpublishRequest { volume_id: volume.into(), node_id: node.into() }
}

fn build_expansion(volume: &str, size_bytes: u64) -> ControllerExpandRequest {
    ControllerExpandRequest {
        volume_id: volume.into(),
        capacity_range: build_range(size_bytes, 0),
        volume_capability: None,
    }
}

fn build_snapshot_creation(volume: &str, name: &str) -> CreateSnapshotRequest {
    CreateSnapshotRequest {
        source_volume_id: volume.into(),
        name: name.into(),
        ..Default::default()
    }
}

fn build_volume_request(volume: &str) -> VolumeRequest {
    VolumeRequest { volume_id: volume.into() }
}

fn get_uri(cluster: &TestCluster, volume: &str) -> String {
    block_on(cluster.client.get_volume(volume)).unwrap().uri.unwrap()
}
