//! Runs the host's tools for devices and file systems.

use std::process::{Output, Stdio};

use tokio::process::Command;
use tonic::Status;

use crate::errors::{CallResult, create_internal_error};

pub async fn get_program_output(command: &mut Command) -> CallResult<Output> {
    let output = command.stdin(Stdio::null()).env("LC_ALL", "C").output().await;
    output.map_err(|error| {
        create_internal_error(
            format_args!("run {}", command.as_std().get_program().display()),
            error,
        )
    })
}

/// Returns the program's stdout. An error omits the arguments, which may hold secrets.
pub async fn run_program(command: &mut Command) -> CallResult<Vec<u8>> {
    let output = get_program_output(command).await?;
    if !output.status.success() {
        return Err(create_program_error(command, &output));
    }
    Ok(output.stdout)
}

pub fn create_program_error(command: &Command, output: &Output) -> Status {
    let (program, cause) =
        (command.as_std().get_program().display(), String::from_utf8_lossy(&output.stderr));
    Status::internal(format!("{program} failed ({}): {}", output.status, cause.trim()))
}
