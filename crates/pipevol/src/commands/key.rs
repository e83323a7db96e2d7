//! `pipevol key`.

use anyhow::Result;
use pipevol::units::format_count;
use pipevol_api::{Client, KeyRotation};

use super::Context;

/// Manage the master keys of encrypted volumes
#[derive(clap::Subcommand)]
#[command(after_help = "Example:\n  pipevol key rotate")]
pub enum Command {
    /// Wrap every volume's key with the first of the managers' master_keys
    ///
    /// First put a new key at the start of master_keys in every manager's config, and restart the managers. Volumes keep serving.
    #[command(after_help = "Example:\n  pipevol key rotate")]
    Rotate,
}

pub async fn run(Command::Rotate: Command, client: &Client, context: &Context) -> Result<()> {
    let rotation @ KeyRotation { master_key_id, volume_count, unused_key_count } =
        &client.rotate_keys().await?;
    let advice = match unused_key_count {
        0 => {
            "It is the only one in master_keys; to replace it, put a new one before it and restart the managers"
        }
        _ => {
            "You can now move the other master_keys out of the managers' configs; older metadata backups still need them"
        }
    };
    let volumes = format_count(*volume_count, "encrypted volume");
    context.print_change(
        rotation,
        &format!("Master key {master_key_id} wraps the keys of {volumes}. {advice}"),
    )
}
