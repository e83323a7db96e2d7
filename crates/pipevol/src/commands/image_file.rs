//! Identifies a disk image file, and copies its data to an export that reads as zeros.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context as _, Result, bail, ensure};
use pipevol_bench::BlockClient;
use pipevol_protocol::BLOCK_SIZE;
use rustix::io::Errno;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};

const HEADER_BYTES: usize = 104;
const QCOW2_MAGIC: &[u8] = b"QFI\xfb";
/// In the `incompatible_features` of a qcow2 header of version 3.
const EXTERNAL_DATA_FILE_FLAG: u64 = 1 << 2;
/// The name, offset and magic number of formats that would be imported as garbage.
const OTHER_FORMATS: [(&str, usize, &[u8]); 8] = [
    ("VMDK", 0, b"KDMV"),
    ("VMDK", 0, b"# Disk DescriptorFile"),
    ("VHDX", 0, b"vhdxfile"),
    ("VHD", 0, b"conectix"),
    ("VDI", 64, b"\x7f\x10\xda\xbe"),
    ("QED", 0, b"QED\0"),
    ("gzip", 0, b"\x1f\x8b\x08"),
    ("xz", 0, b"\xfd7zXZ\0"),
];
const CHUNK_BYTES: u64 = 4 << 20;
const MAX_ERROR_BYTES: u64 = 4096;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ImageFormat {
    Raw,
    Qcow2,
}

pub struct ImageFile {
    file: File,
    pub format: ImageFormat,
    /// Of the disk that it contains.
    pub size_bytes: u64,
}

impl ImageFile {
    /// Without `format`, the header decides.
    pub fn open(path: &Path, format: Option<ImageFormat>) -> Result<Self> {
        let mut file = File::open(path)?;
        let file_bytes = file.seek(SeekFrom::End(0))?;
        let mut header = [0; HEADER_BYTES];
        file.read_exact_at(&mut header[..file_bytes.min(HEADER_BYTES as u64) as usize], 0)?;
        let format = format.map_or_else(|| detect_format(&header), Ok)?;
        let size_bytes = match format {
            ImageFormat::Raw => file_bytes,
            ImageFormat::Qcow2 => parse_qcow2_size(&header)?,
        };
        ensure!(size_bytes > 0, "it is empty");
        Ok(Self { file, format, size_bytes })
    }

    /// Writes every block that is not zero, and calls `report_percent` meanwhile.
    pub fn copy_raw(&self, client: &mut BlockClient, report_percent: impl Fn(u64)) -> Result<()> {
        let (mut buffer, mut offset) = (vec![0; CHUNK_BYTES as usize], 0);
        while let Some(start) = self.find_data(offset)? {
            let chunk = &mut buffer[..CHUNK_BYTES.min(self.size_bytes - start) as usize];
            self.file.read_exact_at(chunk, start).context("cannot read the file")?;
            let blocks = Vec::from_iter(
                chunk.chunks(BLOCK_SIZE).map(|block| *block != [0; BLOCK_SIZE][..block.len()]),
            );
            let mut run_start = 0;
            for run in blocks.chunk_by(|has_data, next| has_data == next) {
                let run_end = chunk.len().min(run_start + run.len() * BLOCK_SIZE);
                if run[0] {
                    client.write_at(start + run_start as u64, &chunk[run_start..run_end])?;
                }
                run_start = run_end;
            }
            offset = start + chunk.len() as u64;
            report_percent(offset * 100 / self.size_bytes);
        }
        Ok(())
    }

    /// The first block at or after `offset` that is not in a hole.
    fn find_data(&self, offset: u64) -> Result<Option<u64>> {
        let start = match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(offset)) {
            Ok(start) => start - start % BLOCK_SIZE as u64,
            Err(Errno::NXIO) => return Ok(None),
            // A block device has no holes.
            Err(Errno::INVAL) => offset,
            Err(error) => return Err(error).context("cannot find the data of the file"),
        };
        Ok((offset < self.size_bytes && start < self.size_bytes).then_some(start))
    }

    /// `target_arguments` name the export, and end the command line of `qemu-img convert`.
    pub async fn convert_qcow2(
        &self,
        target_arguments: &[String],
        report_percent: impl Fn(u64),
    ) -> Result<()> {
        // It gets the file whose header was checked, and no name in which it could find a protocol.
        let mut process = tokio::process::Command::new("qemu-img")
            .args(["convert", "-p", "-n", "--target-is-zero", "-f", "qcow2", "/dev/stdin"])
            .args(target_arguments)
            .stdin(self.file.try_clone()?)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .context("cannot run qemu-img, which a qcow2 file needs; install qemu-utils")?;
        let mut lines = BufReader::new(process.stdout.take().expect("it is piped")).split(b'\r');
        let mut stderr = process.stderr.take().expect("it is piped").take(MAX_ERROR_BYTES);
        let follow_progress = async {
            // Each line has the form `(12.34/100%)`.
            while let Ok(Some(line)) = lines.next_segment().await {
                let line = String::from_utf8_lossy(&line);
                let percent = line.split(['(', '.']).nth(1).and_then(|digits| digits.parse().ok());
                percent.into_iter().for_each(&report_percent);
            }
        };
        let read_errors = async move {
            let mut errors = Vec::new();
            stderr.read_to_end(&mut errors).await.map(|_| errors)
        };
        let ((), errors) = tokio::join!(follow_progress, read_errors);
        let (status, errors) = (process.wait().await?, errors?);
        let errors = String::from_utf8_lossy(&errors);
        ensure!(status.success(), "qemu-img has failed with {status}: {}", errors.trim());
        Ok(())
    }
}

fn detect_format(header: &[u8; HEADER_BYTES]) -> Result<ImageFormat> {
    match OTHER_FORMATS.iter().find(|(_, offset, magic)| header[*offset..].starts_with(magic)) {
        Some((name, ..)) => bail!(
            "it has the {name} format; convert it to raw or qcow2, or pass --format raw to import \
             its bytes as they are"
        ),
        None if header.starts_with(QCOW2_MAGIC) => Ok(ImageFormat::Qcow2),
        None => Ok(ImageFormat::Raw),
    }
}

/// Refuses a file that names another. `qemu-img` would copy that into the image, whatever it is.
fn parse_qcow2_size(header: &[u8; HEADER_BYTES]) -> Result<u64> {
    let read_field = |offset: usize, length: usize| {
        header[offset..][..length].iter().fold(0, |value, byte| value << 8 | u64::from(*byte))
    };
    let [version, backing_file_offset, size_bytes, encryption_method, incompatible_features] =
        [(4, 4), (8, 8), (24, 8), (32, 4), (72, 8)]
            .map(|(offset, length)| read_field(offset, length));
    ensure!(
        header.starts_with(QCOW2_MAGIC) && matches!(version, 2 | 3),
        "it has no qcow2 header of version 2 or 3"
    );
    let has_data_file = version == 3 && incompatible_features & EXTERNAL_DATA_FILE_FLAG != 0;
    ensure!(
        backing_file_offset == 0 && !has_data_file,
        "it refers to another file; if you trust it, merge the two with `qemu-img convert` first"
    );
    ensure!(encryption_method == 0, "it is encrypted; decrypt it with `qemu-img convert` first");
    Ok(size_bytes)
}
