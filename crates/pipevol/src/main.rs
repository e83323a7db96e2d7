//! The `pipevol` command.

// Unlike the standard macros of the same names, these do not panic on a closed pipe.
#[macro_use(print, println, eprint, eprintln)]
extern crate anstream;

mod commands;
mod signals;
mod terminal;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

fn main() -> ExitCode {
    let arguments = commands::Arguments::parse();
    match raise_open_file_limit().and_then(|()| commands::run(arguments)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// The usual soft limit of 1,024 is too low for a daemon's files and for a large local cluster.
fn raise_open_file_limit() -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let result = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    anyhow::Context::context(result, "cannot raise the open-file limit")
}
