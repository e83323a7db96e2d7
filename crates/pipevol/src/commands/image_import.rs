//! `pipevol image import`: fills a temporary volume through an export, and creates the image from its snapshot.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, anyhow, ensure};
use pipevol::units::format_size;
use pipevol_api::{
    ApiError, AttachRequest, Client, CreateImageRequest, CreateVolumeRequest,
    DEFAULT_REPLICA_COUNT, ErrorCode, ImageInfo, validate_full_name,
};
use pipevol_bench::BlockClient;
use pipevol_protocol::FeatureLevel;

use super::Context;
use super::image_file::{ImageFile, ImageFormat};
use super::tls_directory::save_credential;
use super::value_parsers::resolve_address;
use crate::terminal::{report_progress, show_bar, show_progress, start_spinner};

const SNAPSHOT_NAME: &str = "imported";
/// Without a terminal, each message is a line.
const PROGRESS_STEP_PERCENT: u64 = 10;

#[derive(clap::Args)]
pub struct Arguments {
    name: String,
    /// A file or block device; its holes and zeros take no space
    file: PathBuf,
    /// Format of FILE [default: detected from its header]
    #[arg(long)]
    format: Option<ImageFormat>,
    /// Number of copies
    #[arg(long, value_name = "N", default_value_t = DEFAULT_REPLICA_COUNT)]
    replicas: u8,
    /// Number of shards of the volumes that are created from it [default: as for `volume create`]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Encrypt the image, and so the volumes that are created from it [default: as its project]
    #[arg(long)]
    encrypt: bool,
    /// Controller node that receives the data; it must run on this host, unless --listen is given
    #[arg(long)]
    node: Option<String>,
    /// Send the data to this TCP address of that node, with TLS [default: a Unix socket]
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address, requires = "node")]
    listen: Option<SocketAddr>,
}

pub async fn run(
    (arguments, stop_signal): (Arguments, impl Future<Output = ()>),
    client: &Client,
    context: &Context,
) -> Result<()> {
    let Arguments { name, file: path, .. } = &arguments;
    let file = ImageFile::open(path, arguments.format)
        .with_context(|| format!("cannot import {}", path.display()))?;
    require_new_image(client, name).await?;
    // It is in the image's project, so that the image shares no block with another project's volume.
    let prefix = name.strip_suffix(pipevol_api::split_full_name(name).1).unwrap_or_default();
    let volume = format!("{prefix}importing-{:016x}", rand::random::<u64>());
    let request = CreateVolumeRequest {
        name: volume.clone(),
        size_bytes: file.size_bytes,
        replica_count: Some(arguments.replicas),
        shard_count: arguments.shards,
        encrypt: arguments.encrypt,
        ..CreateVolumeRequest::default()
    };
    client.create_volume(&request).await?;
    let result = tokio::select! {
        result = import_file(client, &arguments, file, &volume) => result,
        () = stop_signal => Err(anyhow!("the import was interrupted")),
    };
    let deletion = async {
        client.detach_volume(&volume).await?;
        client.delete_volume(&volume).await
    };
    if let Err(error) = deletion.await {
        eprintln!("warning: cannot delete the temporary volume {volume}: {error}");
    }
    let image = result?;
    let size = format_size(image.size_bytes);
    context.print_change(&image, &format!("Imported image {name} ({size})"))
}

/// The manager checks this again, but only after the whole copy.
async fn require_new_image(client: &Client, name: &str) -> Result<()> {
    validate_full_name("image", name)?;
    // A project's token cannot read the status, and exists only at the needed level.
    let status = match client.get_status().await {
        Err(ApiError { code: ErrorCode::PermissionDenied, .. }) => Default::default(),
        result => result?,
    };
    if let Some(obstacle) = status.feature_level_obstacle {
        let level = FeatureLevel::V6;
        ensure!(
            status.feature_level >= level,
            "cannot import an image before the cluster has feature level {level}: {obstacle}"
        );
    }
    match client.get_image(name).await {
        Ok(_) => Err(anyhow!("image {name} already exists; choose another name")),
        Err(ApiError { code: ErrorCode::NotFound, .. }) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

async fn import_file(
    client: &Client,
    arguments: &Arguments,
    file: ImageFile,
    volume: &str,
) -> Result<ImageInfo> {
    let Arguments { name, node, listen, .. } = arguments;
    let (tls, tls_directory) = (listen.is_some(), tempfile::tempdir()?);
    let request = AttachRequest { node: node.clone(), listen: *listen, tls, ..Default::default() };
    let attachment = client.attach_volume(volume, &request).await?;
    let (mut uri, mut target_arguments) = (attachment.uri, vec!["-O".into(), "raw".into()]);
    if let Some(credential) = &attachment.tls_credential {
        save_credential(tls_directory.path(), volume, credential)?;
        target_arguments = build_tls_arguments(&uri, volume, tls_directory.path())?;
        uri = format!("{uri}?tls-certificates={}", tls_directory.path().display());
    } else {
        target_arguments.push(uri.clone());
    }
    let connect = move || {
        BlockClient::connect(&uri).with_context(|| {
            format!(
                "cannot connect to controller node {}; choose one on this host with --node, or \
                 add --listen with an address of that node",
                attachment.controller
            )
        })
    };
    let spinner = start_spinner(format!("Importing {name}"));
    let report_percent = {
        let (spinner, name) = (spinner.clone(), name.clone());
        move |percent: u64| {
            show_bar(&spinner, percent as usize, 100);
            let rounded_percent = percent - percent % PROGRESS_STEP_PERCENT;
            report_progress(&spinner, format!("Importing {name}: {rounded_percent}%"));
        }
    };
    if file.format == ImageFormat::Qcow2 {
        // Its error has the advice, which that of qemu-img lacks.
        tokio::task::spawn_blocking(connect.clone()).await??;
        file.convert_qcow2(&target_arguments, &report_percent).await?;
    }
    let finish_copy = move || -> Result<()> {
        let mut export = connect()?;
        if file.format == ImageFormat::Raw {
            file.copy_raw(&mut export, report_percent)?;
        }
        // This fails if any acknowledged write was lost.
        Ok(export.flush()?)
    };
    tokio::task::spawn_blocking(finish_copy).await??;
    spinner.finish_and_clear();
    client.create_snapshot(volume, SNAPSHOT_NAME).await?;
    let request = CreateImageRequest {
        name: name.clone(),
        volume: volume.into(),
        snapshot: SNAPSHOT_NAME.into(),
    };
    Ok(show_progress(format!("Creating image {name}"), client.create_image(&request)).await?)
}

/// QEMU takes no TLS credential in a URI.
fn build_tls_arguments(uri: &str, export: &str, tls_directory: &Path) -> Result<Vec<String>> {
    let address = uri.split('/').nth(2).and_then(|address| address.parse::<SocketAddr>().ok());
    let address = address.with_context(|| format!("the export has the invalid URI {uri:?}"))?;
    let (host, port) = (address.ip(), address.port());
    let directory = tls_directory.display().to_string().replace(',', ",,");
    Ok(vec![
        "--object".into(),
        format!("tls-creds-x509,id=tls,endpoint=client,dir={directory}"),
        "--target-image-opts".into(),
        format!("driver=nbd,host={host},port={port},export={export},tls-creds=tls"),
    ])
}
