//! Snapshots, clones and reverts, each recorded in the history.

use anyhow::{Context, Result};
use pipevol::block_on;
use pipevol_protocol::{View, VolumeId};

use super::harness::Harness;
use crate::commands::temporary_volume::VOLUME_NAME;

impl Harness {
    /// Creates a snapshot, and then deletes the previous one.
    pub fn replace_snapshot(&mut self) -> Result<()> {
        let (client, volume) = (&self.volume.client, self.recorder.get_volume());
        let id = self.snapshot.unwrap_or_default().successor();
        self.log_step(&format!("  create snapshot {id}"));
        let creation = self.recorder.lock_checker().begin_snapshot(volume);
        block_on(client.create_snapshot(VOLUME_NAME, &id.to_string()))?;
        self.recorder.lock_checker().end_snapshot(volume, creation, Some(id));
        if let Some(previous) = self.snapshot.replace(id) {
            self.recorder.lock_checker().delete_snapshot(volume, previous);
            block_on(client.delete_snapshot(VOLUME_NAME, &previous.to_string()))?;
        }
        Ok(())
    }

    /// Creates a clone of the snapshot, checks its content and deletes it.
    pub fn check_clone(&self) -> Result<()> {
        let (client, id) = (&self.volume.client, self.snapshot.context("no snapshot exists")?);
        let (clone, name) = (self.recorder.select_volume(VolumeId(1)), format!("clone-{id}"));
        self.log_step(&format!("  clone snapshot {id}"));
        block_on(client.clone_snapshot(VOLUME_NAME, &id.to_string(), &name))?;
        clone.lock_checker().record_clone(self.recorder.get_volume(), id, clone.get_volume());
        let attachment = block_on(client.attach_volume(&name, &self.volume.attach_request))?;
        clone.check_content(&attachment.uri, View::Head, self.size_bytes)?;
        block_on(client.detach_volume(&name))?;
        Ok(block_on(client.delete_volume(&name))?)
    }

    pub fn revert_volume(&mut self) -> Result<()> {
        self.stop_clients(false)?;
        let (client, id) = (&self.volume.client, self.snapshot.context("no snapshot exists")?);
        self.log_step(&format!("  revert to snapshot {id}"));
        block_on(client.detach_volume(VOLUME_NAME))?;
        block_on(client.revert_snapshot(VOLUME_NAME, &id.to_string()))?;
        self.recorder.lock_checker().record_revert(self.recorder.get_volume(), id);
        self.volume.attachment =
            block_on(client.attach_volume(VOLUME_NAME, &self.volume.attach_request))?;
        self.replace_clients().map(drop)
    }

    pub fn check_snapshot(&self) -> Result<()> {
        let Some(id) = self.snapshot else { return Ok(()) };
        let (client, name) = (&self.volume.client, id.to_string());
        let attachment =
            block_on(client.attach_snapshot(VOLUME_NAME, &name, &self.volume.attach_request))?;
        self.recorder.check_content(&attachment.uri, View::Snapshot(id), self.size_bytes)?;
        Ok(block_on(client.detach_snapshot(VOLUME_NAME, &name))?)
    }
}
