//! The temporary cluster and volume of `pipevol bench` and `pipevol soak`.

use std::path::PathBuf;
use std::thread::{self, JoinHandle};

use anyhow::Result;
use pipevol::block_on;
use pipevol::cluster::{ClusterOptions, TemporaryCluster};
use pipevol_api::{AttachRequest, Attachment, Client, CreateVolumeRequest, Frontend, VolumeInfo};

use super::value_parsers::build_frontend_parser;
use crate::signals::listen_for_stop_signal;
use crate::terminal::start_spinner;

pub const VOLUME_NAME: &str = "temporary";

#[derive(clap::Args)]
pub struct TemporaryVolumeArguments {
    /// Keep the cluster in a new subdirectory of DIR, and delete that afterwards
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    pub data_dir: PathBuf,
    /// Shards of the volume [default: as for `volume create`]
    #[arg(long, value_name = "N")]
    pub shards: Option<u16>,
    /// Encrypt the traffic between nodes, as between separate hosts
    #[arg(long)]
    pub encrypt_loopback: bool,
    /// Protocol between the clients and the controller [default: nbd]
    #[arg(long, value_parser = build_frontend_parser())]
    pub frontend: Option<Frontend>,
}

pub struct TemporaryVolume {
    pub cluster: TemporaryCluster,
    pub client: Client,
    /// Selects the frontend.
    pub attach_request: AttachRequest,
    pub attachment: Attachment,
    signal_listener: JoinHandle<()>,
}

impl TemporaryVolume {
    /// From here on a stop signal does not end the process, so that the cluster is deleted. The
    /// caller must poll [`Self::is_interrupted`].
    pub fn start(
        arguments: &TemporaryVolumeArguments,
        options: ClusterOptions,
        size_bytes: u64,
    ) -> Result<Self> {
        let stop_signal = listen_for_stop_signal()?;
        let signal_listener = thread::spawn(|| block_on(stop_signal));
        let _spinner = start_spinner("Starting a temporary cluster");
        let options = ClusterOptions { encrypts_loopback: arguments.encrypt_loopback, ..options };
        let cluster =
            TemporaryCluster::start(&arguments.data_dir, std::env::current_exe()?, options)?;
        let client = cluster.create_client()?;
        block_on(client.create_volume(&CreateVolumeRequest {
            name: VOLUME_NAME.into(),
            size_bytes,
            shard_count: arguments.shards,
            ..Default::default()
        }))?;
        let attach_request = AttachRequest { frontend: arguments.frontend, ..Default::default() };
        let attachment = block_on(client.attach_volume(VOLUME_NAME, &attach_request))?;
        Ok(Self { cluster, client, attach_request, attachment, signal_listener })
    }

    pub fn is_interrupted(&self) -> bool {
        self.signal_listener.is_finished()
    }

    pub fn get_info(&self) -> Result<VolumeInfo> {
        Ok(block_on(self.client.get_volume(VOLUME_NAME))?)
    }
}
