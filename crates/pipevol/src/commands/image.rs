//! `pipevol image`.

use anyhow::Result;
use pipevol::units::format_size;
use pipevol_api::{Client, CreateImageRequest, ImageInfo, get_variant_name};

use super::snapshot::SnapshotName;
use super::{Context, image_import};
use crate::signals::listen_for_stop_signal;
use crate::terminal::{Confirmation, Table, format_time, show_progress};

/// Import, list and delete the images that volumes are created from
#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  pipevol image import debian-12 debian-12.qcow2
  pipevol volume create web-1 --image debian-12 --size 50G")]
pub enum Command {
    /// Create an image from a raw or qcow2 file
    #[command(after_help = "Example:\n  pipevol image import debian-12 debian-12.qcow2")]
    Import(image_import::Arguments),
    /// Create an image from a snapshot, without copying data
    #[command(after_help = "Example:\n  pipevol image create web-server builder@configured")]
    Create {
        name: String,
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        source: SnapshotName,
    },
    /// List the images
    #[command(after_help = "Example:\n  pipevol image list --json")]
    List,
    /// Delete an image; the volumes that were created from it keep their data
    #[command(after_help = "Example:\n  pipevol image delete debian-12 --yes")]
    Delete {
        name: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

pub fn run(command: Command, context: &Context) -> Result<()> {
    match command {
        Command::Import(arguments) => {
            context.run_with_client(image_import::run, (arguments, listen_for_stop_signal()?))
        }
        Command::Create { name, source } => context.run_with_client(create_image, (name, source)),
        Command::List => context.run_with_client(list_images, ()),
        Command::Delete { name, confirmation } => {
            context.run_with_client(delete_image, (name, confirmation))
        }
    }
}

async fn create_image(
    (name, source): (String, SnapshotName),
    client: &Client,
    context: &Context,
) -> Result<()> {
    let message = format!("Created image {name} from {source}");
    let request = CreateImageRequest { name, volume: source.volume, snapshot: source.snapshot };
    let creation = client.create_image(&request);
    let image = show_progress(format!("Creating image {}", request.name), creation).await?;
    context.print_change(&image, &message)
}

async fn list_images((): (), client: &Client, context: &Context) -> Result<()> {
    context.print_result(client.list_images().await?.as_slice(), print_images)
}

fn print_images(images: &[ImageInfo]) {
    let mut table = Table::new(&["NAME", "SIZE", "USED", "STATE", "CLONES", "DISKS", "CREATED"]);
    for image in images {
        table.add_row([
            image.name.clone(),
            format_size(image.size_bytes),
            format_size(image.used_bytes),
            get_variant_name(&image.state),
            image.clone_count.to_string(),
            image.disk_count.to_string(),
            format_time(image.created_at_ms),
        ]);
    }
    table.print();
}

async fn delete_image(
    (name, confirmation): (String, Confirmation),
    client: &Client,
    context: &Context,
) -> Result<()> {
    let image = client.get_image(&name).await?;
    confirmation.confirm(&format!(
        "Delete image {name}? The volumes that were created from it ({}) keep their data, and its \
         space returns when the last of them is deleted.",
        image.clone_count
    ))?;
    client.delete_image(&name).await?;
    context.print_message(&format!("Deleted image {name}"))
}
