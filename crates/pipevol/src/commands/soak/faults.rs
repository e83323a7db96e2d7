//! The faults of one node.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use pipevol::block_on;
use pipevol_api::{FaultSettings, StallKind, StallSettings};

use super::harness::Harness;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    Terminate,
    Pause,
    Isolate,
    CutInbound,
    CutOutbound,
    /// Isolates the node, and then resets its connections instead of delivering their bytes.
    IsolateAndReset,
    WipeDisk,
    /// Needs an earlier [`Harness::save_image`].
    RestoreImage,
    DiskErrors,
    DiskStall,
}

pub const PROCESS_FAULTS: &[Fault] = &[Fault::Kill, Fault::Terminate];
/// Faults that keep the process and its clients' connections.
pub const STALL_FAULTS: &[Fault] =
    &[Fault::Pause, Fault::Isolate, Fault::CutInbound, Fault::CutOutbound, Fault::IsolateAndReset];
/// Faults that may lose acknowledged writes, or that need a manager for their injection.
pub const DISK_FAULTS: &[Fault] =
    &[Fault::WipeDisk, Fault::RestoreImage, Fault::DiskErrors, Fault::DiskStall];

#[must_use = "the fault lasts until it is passed to `end_fault`"]
pub struct ActiveFault {
    node: String,
    fault: Fault,
}

impl Harness {
    pub fn begin_fault(&self, node: &str, fault: Fault) -> Result<ActiveFault> {
        self.log_step(&format!("  {node}: begin {fault:?}"));
        let cluster = &self.volume.cluster;
        let network = cluster.get_network();
        match fault {
            Fault::Kill => cluster.kill_node(node)?,
            Fault::Terminate => cluster.stop_node(node)?,
            Fault::Pause => cluster.pause_node(node)?,
            Fault::Isolate | Fault::IsolateAndReset => network.isolate(node),
            Fault::CutInbound => self.iter_nodes().for_each(|peer| network.cut_one_way(peer, node)),
            Fault::CutOutbound => {
                self.iter_nodes().for_each(|peer| network.cut_one_way(node, peer))
            }
            Fault::WipeDisk | Fault::RestoreImage => {
                cluster.kill_node(node)?;
                fs::remove_dir_all(cluster.get_data_dir(node))?;
                if fault == Fault::RestoreImage {
                    fs::rename(self.get_image_path(node), cluster.get_data_dir(node))?;
                }
            }
            Fault::DiskErrors => {
                self.set_disk_faults(
                    node,
                    FaultSettings { io_error_rate: 0.02, ..Default::default() },
                )?;
            }
            Fault::DiskStall => {
                let stall = StallSettings {
                    kind: StallKind::Disk,
                    duration_us: 600_000,
                    period_us: 900_000,
                };
                self.set_disk_faults(
                    node,
                    FaultSettings { stall: Some(stall), ..Default::default() },
                )?;
            }
        }
        Ok(ActiveFault { node: node.to_owned(), fault })
    }

    /// Ending one network fault ends all of them.
    pub fn end_fault(&self, ActiveFault { node, fault }: ActiveFault) -> Result<()> {
        self.log_step(&format!("  {node}: end {fault:?}"));
        let cluster = &self.volume.cluster;
        let network = cluster.get_network();
        match fault {
            Fault::Kill | Fault::Terminate | Fault::WipeDisk | Fault::RestoreImage => {
                cluster.start_nodes(&[node])?;
            }
            Fault::Pause => cluster.resume_node(&node)?,
            Fault::Isolate | Fault::CutInbound | Fault::CutOutbound => network.heal(),
            Fault::IsolateAndReset => {
                self.iter_nodes().for_each(|peer| network.reset(&node, peer));
                network.heal();
            }
            Fault::DiskErrors | Fault::DiskStall => {
                self.set_disk_faults(&node, FaultSettings::default())?;
            }
        }
        Ok(())
    }

    /// Copies the data directory of a running node, as a snapshot of its disk would.
    pub fn save_image(&self, node: &str) -> Result<()> {
        let (source, image) = (self.volume.cluster.get_data_dir(node), self.get_image_path(node));
        let pause = self.begin_fault(node, Fault::Pause)?;
        let status = Command::new("cp").arg("-a").args([&source, &image]).status()?;
        ensure!(status.success(), "cannot copy {}: cp ended with {status}", source.display());
        self.end_fault(pause)?;
        self.wait_for_progress()
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = &str> {
        self.volume.cluster.list_nodes().iter().map(|node| node.name.as_str())
    }

    fn get_image_path(&self, node: &str) -> PathBuf {
        self.volume.cluster.get_data_dir(node).with_extension("image")
    }

    fn set_disk_faults(&self, node: &str, faults: FaultSettings) -> Result<()> {
        Ok(block_on(self.volume.client.set_faults(node, &faults))?)
    }
}
