//! Checks and runs the executable that is installed at the path from which this process started.

use std::env::{self, args_os};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pipevol_files::{InheritedFile, claim_inheritance, release_inheritance};
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::time::timeout;

const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// Has the descriptor of a file with what the previous process has passed on.
const INHERITANCE_VARIABLE: &str = "PIPEVOL_INHERITANCE_FD";

pub async fn check_executable(handover_format: Option<u32>) -> Result<()> {
    let executable = get_executable().display();
    let mut command = tokio::process::Command::from(build_own_command());
    command.args(handover_format.map(|format| format!("--handover-format={format}")));
    command.arg("--check").stdin(Stdio::null()).kill_on_drop(true);
    let output = timeout(CHECK_TIMEOUT, command.output())
        .await
        .with_context(|| format!("{executable} did not finish its check within {CHECK_TIMEOUT:?}"))?
        .with_context(|| format!("{executable} does not start"))?;
    ensure!(
        output.status.success(),
        "{executable} fails its check ({}): {}",
        output.status,
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

/// Returns only if that fails. The process keeps its id, so a service manager notices nothing.
pub fn replace_process(inheritance: Option<&str>) -> anyhow::Error {
    let error = match inheritance.map(write_inheritance).transpose() {
        Ok(number) => {
            let variable = number.as_ref().map(|number| (INHERITANCE_VARIABLE, number));
            let error = build_own_command().envs(variable).exec();
            drop(number.map(|number| claim_inheritance::<InheritedFile>(&number)));
            error
        }
        Err(error) => error,
    };
    anyhow::Error::new(error).context(format!("{} does not start", get_executable().display()))
}

fn write_inheritance(inheritance: &str) -> io::Result<String> {
    let mut file = File::from(memfd_create("pipevol-inheritance", MemfdFlags::CLOEXEC)?);
    file.write_all(inheritance.as_bytes())?;
    file.rewind()?;
    Ok(release_inheritance(InheritedFile(file)))
}

/// Returns what the previous process has given to [`replace_process`]. Call it once.
pub fn read_inheritance() -> Result<Option<String>> {
    let Ok(number) = env::var(INHERITANCE_VARIABLE) else { return Ok(None) };
    let file = claim_inheritance::<InheritedFile>(&number);
    let text = file.and_then(|file| io::read_to_string(file.0));
    text.map(Some).with_context(|| format!("cannot read {INHERITANCE_VARIABLE}={number}"))
}

/// The path that started this process. Unlike `/proc/self/exe`, it follows a replaced file or symbolic link.
fn get_executable() -> &'static Path {
    OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()).as_ref()
}

fn build_own_command() -> Command {
    // The path can be relative, and must then not be searched in `PATH`.
    let executable = get_executable();
    let path = std::path::absolute(executable).unwrap_or_else(|_| executable.into());
    let mut command = Command::new(path);
    command.args(args_os().skip(1)).env_remove(INHERITANCE_VARIABLE);
    command
}
