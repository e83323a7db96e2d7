//! The options that every command accepts.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, anyhow, ensure};
use pipevol::cluster::{CLIENT_CONFIG_FILE_NAME, LocalCluster};
use pipevol_api::{ApiError, Client, ClientConfig, ErrorCode, Secret, load_config};
use serde::Serialize;

use crate::terminal::{print_json, quote_argument};

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct Context {
    /// The cluster's client.toml [default: $PIPEVOL_CONFIG, or ~/.pipevol/client.toml]
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Print the result as one JSON document
    #[arg(long, global = true)]
    pub json: bool,
}

impl Context {
    pub fn run_with_client<A>(
        &self,
        run_command: impl AsyncFnOnce(A, &Client, &Self) -> Result<()>,
        arguments: A,
    ) -> Result<()> {
        let path = self.get_client_config_path()?;
        ensure!(
            path.try_exists().unwrap_or(true),
            "{} does not exist; start a local cluster with `pipevol up`, or select a cluster with \
             --config FILE or PIPEVOL_CONFIG",
            path.display()
        );
        let client = Client::new(&self.load_client_config()?)?;
        let local_directory = find_local_cluster(&path);
        // `up` keeps the config of a local cluster complete.
        let client = if local_directory.is_some() { client } else { client.with_discovery(&path) };
        pipevol::block_on(run_command(arguments, &client, self)).map_err(|error| {
            match (error.downcast_ref(), local_directory) {
                (Some(ApiError { code: ErrorCode::Unavailable, .. }), Some(directory)) => anyhow!(
                    "{error:#}, or start them with `pipevol up --detach --data-dir {}`",
                    quote_argument(directory.display())
                ),
                _ => error,
            }
        })
    }

    /// `PIPEVOL_TOKEN` replaces the config's token.
    pub fn load_client_config(&self) -> Result<ClientConfig> {
        let config: ClientConfig = load_config(&self.get_client_config_path()?)?;
        // An empty variable is refused, since the config's token may allow far more than the intended one.
        let Some(token) = std::env::var_os("PIPEVOL_TOKEN") else { return Ok(config) };
        let token = token.into_string().ok().filter(|token| !token.is_empty());
        Ok(ClientConfig {
            token: Secret::new(token.context("PIPEVOL_TOKEN is empty or not UTF-8")?),
            ..config
        })
    }

    pub fn get_client_config_path(&self) -> Result<PathBuf> {
        match self.get_selected_config_path() {
            Some(path) => Ok(path),
            None => Ok(get_default_data_dir()?.join(CLIENT_CONFIG_FILE_NAME)),
        }
    }

    /// An empty variable counts as unset, whereas clap would refuse it.
    fn get_selected_config_path(&self) -> Option<PathBuf> {
        let variable = std::env::var_os("PIPEVOL_CONFIG").filter(|value| !value.is_empty());
        self.config.clone().or(variable.map(PathBuf::from))
    }

    /// Without `--data-dir`, `up` and `down` act on the local cluster that other commands use.
    pub fn select_data_dir(&self, data_dir: Option<&Path>) -> Result<PathBuf> {
        let selected = data_dir
            .map(PathBuf::from)
            .or_else(|| find_local_cluster(&self.get_selected_config_path()?));
        selected.map_or_else(get_default_data_dir, Ok)
    }

    /// Prints `value` as JSON or with `print_text`.
    pub fn print_result<T: Serialize + ?Sized>(
        &self,
        value: &T,
        print_text: impl FnOnce(&T),
    ) -> Result<()> {
        if self.json {
            return print_json(&value);
        }
        print_text(value);
        Ok(())
    }

    /// Prints the outcome of a change: `value` as JSON, or `message`.
    pub fn print_change(&self, value: &impl Serialize, message: &str) -> Result<()> {
        self.print_result(value, |_| println!("{message}"))
    }

    /// Prints the outcome of a change that leaves no object to describe.
    pub fn print_message(&self, message: &str) -> Result<()> {
        self.print_change(&serde_json::json!({ "message": message }), message)
    }
}

/// The directory of the local cluster that the client config at `config_path` belongs to.
fn find_local_cluster(config_path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(config_path).ok()?;
    path.parent().filter(|directory| LocalCluster::exists(directory)).map(PathBuf::from)
}

fn get_default_data_dir() -> Result<PathBuf> {
    let home = std::env::home_dir().context("HOME is not set; pass --data-dir or --config")?;
    Ok(home.join(".pipevol"))
}
