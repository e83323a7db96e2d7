//! Runs `pipevol` and the client tools.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{EXECUTABLE, WAIT_TIMEOUT, assert_contains, wait_until};

/// `arguments` is split at whitespace. The program gets SIGTERM after [`WAIT_TIMEOUT`].
pub fn build_command(program: &str, arguments: &str) -> Command {
    let mut command = Command::new("timeout");
    command.args(["--foreground", "--verbose", &WAIT_TIMEOUT.as_secs().to_string(), program]);
    command
        .args(arguments.split_whitespace())
        .env_remove("PIPEVOL_CONFIG")
        .env_remove("PIPEVOL_TOKEN");
    command
}

/// With `home_directory` as its home, the command cannot find the user's own cluster.
pub fn build_pipevol_command(home_directory: &Path, arguments: &str) -> Command {
    let mut command = build_command(EXECUTABLE, arguments);
    command.env("HOME", home_directory).current_dir(home_directory);
    command
}

pub trait CommandAssertions {
    /// Returns stdout without its final newline.
    #[track_caller]
    fn expect_success(&mut self) -> String;

    #[track_caller]
    fn expect_failure(&mut self, expected_cause: &str);

    /// Adds `--json`.
    #[track_caller]
    fn expect_json(&mut self) -> Value;
}

impl CommandAssertions for Command {
    fn expect_success(&mut self) -> String {
        let output = self.output().unwrap();
        assert!(output.status.success(), "{self:?} failed: {output:#?}");
        String::from_utf8(output.stdout).unwrap().trim_end_matches('\n').to_owned()
    }

    fn expect_failure(&mut self, expected_cause: &str) {
        let output = self.output().unwrap();
        assert!(matches!(output.status.code(), Some(1 | 2)), "{self:?} gave {output:#?}");
        assert_contains(String::from_utf8_lossy(&output.stderr), expected_cause);
    }

    fn expect_json(&mut self) -> Value {
        serde_json::from_str(&self.arg("--json").expect_success()).unwrap()
    }
}

/// Builds one qemu-io session that runs `commands` on `uri`.
pub fn build_qemu_io_command(uri: &str, commands: &[&str]) -> Command {
    let mut command = build_command("qemu-io", "--format raw --discard unmap");
    command.args(commands.iter().flat_map(|command| ["-c", command])).arg(uri);
    command
}

/// Returns the whole response to a GET request.
pub fn send_http_request(address: SocketAddr, path: &str, token: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Killed when dropped.
pub struct ChildProcess(pub Child);

impl ChildProcess {
    #[track_caller]
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}")))
    }

    #[track_caller]
    pub fn wait_for_success(&mut self) {
        let status = wait_until(|| self.0.try_wait().unwrap(), Option::is_some).unwrap();
        assert!(status.success(), "{status}");
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// Runs the current test again as the root of new user and mount namespaces, and calls `run_test` there.
pub fn run_in_mount_namespace(run_test: impl FnOnce()) {
    const MARKER_VARIABLE: &str = "PIPEVOL_TEST_NAMESPACE";
    if std::env::var_os(MARKER_VARIABLE).is_some() {
        return run_test();
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount"]).arg(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap()]).env(MARKER_VARIABLE, "1");
    let output = command.output().unwrap();
    assert_contains(
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()),
        "ok. 1 passed",
    );
}
