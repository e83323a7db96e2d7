//! A MinIO server on a loopback port, with one bucket.

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use pipevol::cluster::{PortReservation, reserve_ports};
use tempfile::TempDir;

use super::{ChildProcess, wait_until};

pub const S3_ACCESS_KEY: &str = "test-access-key";
pub const S3_SECRET_KEY: &str = "test-secret-key";

pub struct S3Server {
    process: Option<ChildProcess>,
    port: PortReservation,
    /// In memory, because the server refuses writes on a disk that is almost full.
    directory: TempDir,
}

impl S3Server {
    pub fn start() -> Self {
        let directory = TempDir::with_prefix_in("pipevol-test-", "/dev/shm").unwrap();
        fs::create_dir_all(directory.path().join("data/bucket")).unwrap();
        let credentials = format!(
            "# A comment\n[default]\naws_access_key_id = {S3_ACCESS_KEY}\naws_secret_access_key={S3_SECRET_KEY}\n\
             [wrong]\naws_access_key_id = {S3_ACCESS_KEY}\naws_secret_access_key = wrong-secret\n"
        );
        fs::write(directory.path().join("credentials"), credentials).unwrap();
        let mut server =
            Self { process: None, port: reserve_ports(1).unwrap().remove(0), directory };
        server.start_process();
        server
    }

    pub fn start_process(&mut self) {
        let mut command = Command::new("minio");
        command.args(["server", "--quiet", "--address", &self.port.address.to_string(), "data"]);
        command.envs([("MINIO_ROOT_USER", S3_ACCESS_KEY), ("MINIO_ROOT_PASSWORD", S3_SECRET_KEY)]);
        command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
        command.env("HOME", self.directory.path()).current_dir(&self.directory);
        self.process =
            Some(ChildProcess::spawn(command.stdout(Stdio::null()).stderr(Stdio::null())));
        wait_until(|| self.request_health().unwrap_or_default(), |reply| reply.contains(" 200 OK"));
    }

    fn request_health(&self) -> io::Result<String> {
        let mut stream = TcpStream::connect(self.port.address)?;
        write!(
            stream,
            "GET /minio/health/cluster HTTP/1.0\r\nHost: {}\r\n\r\n",
            self.port.address
        )?;
        io::read_to_string(stream)
    }

    pub fn kill_process(&mut self) {
        self.process = None;
    }

    /// The arguments of `backup target add` that follow the name.
    pub fn format_target_arguments(&self) -> String {
        let file = self.directory.path().join("credentials");
        format!(
            "s3://bucket/prefix --endpoint http://{} --credentials-file {}",
            self.port.address,
            file.display()
        )
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.path().join("data/bucket")
    }
}
