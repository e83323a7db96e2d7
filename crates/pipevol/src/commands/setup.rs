//! `pipevol cluster` and `pipevol node join`, which write the files of daemons on separate hosts.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context as _, Result, ensure};
use pipevol::block_on;
use pipevol::cluster::CLIENT_CONFIG_FILE_NAME;
use pipevol_api::*;
use pipevol_files::{create_private_directory, replace_private_file};
use pipevol_protocol::ClusterId;
use serde::Deserialize;

use super::Context;
use super::value_parsers::{build_variant_parser, parse_milliseconds};
use crate::terminal::quote_argument;

const OPERATOR_CREDENTIAL_FILE_NAME: &str = "operator.pem";

/// Set up a cluster on separate hosts, or restart it
#[derive(clap::Subcommand)]
#[command(after_help = "\
Example:
  host-1$ pipevol cluster init --host host-1
  host-1$ pipevol manager --config /var/lib/pipevol/manager.toml &
  host-1$ pipevol cluster token --config /var/lib/pipevol/client.toml
  host-2$ pipevol node join https://host-1:7400 --token TOKEN --role replica --host host-2
  host-2$ pipevol replica --config /var/lib/pipevol/replica.toml")]
pub enum Command {
    /// Create a cluster's credentials, the config of its first manager and a client.toml
    ///
    /// If the directory has a manager.toml and no client.toml, it writes only the operator's files.
    #[command(after_help = "\
Examples:
  pipevol cluster init --host host-1
  pipevol cluster init --host host-1 --etcd https://etcd-1:2379 --etcd-ca /etc/etcd/ca.pem")]
    Init(Box<InitArguments>),
    /// Print a short-lived token for `pipevol node join`
    #[command(after_help = "Example:\n  pipevol cluster token --max-nodes 40 --lifetime 1h")]
    Token(TokenArguments),
    /// Restart every node from its installed executable, one failure domain at a time
    ///
    /// Managers restart first, then replica nodes, then controllers. Each step waits until the volumes have their copies.
    #[command(after_help = "\
Examples:
  pipevol cluster restart
  pipevol cluster restart --from replica-4")]
    Restart(super::restart::ClusterArguments),
}

#[derive(clap::Args)]
pub struct InitArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Keep the metadata in this etcd cluster, which allows several managers
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd: Vec<String>,
    /// Certificate of etcd's CA, for https URLs
    #[arg(long, value_name = "FILE", requires = "etcd", value_parser = parse_absolute_path)]
    etcd_ca: Option<PathBuf>,
    /// Client certificate for etcd
    #[arg(long, value_name = "FILE", requires = "etcd_key", value_parser = parse_absolute_path)]
    etcd_cert: Option<PathBuf>,
    /// Key of the client certificate for etcd
    #[arg(long, value_name = "FILE", requires = "etcd_ca", value_parser = parse_absolute_path)]
    etcd_key: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct TokenArguments {
    /// How long the token admits nodes, at most 24h [default: 15m]
    #[arg(long, value_name = "D", value_parser = parse_milliseconds)]
    lifetime: Option<u64>,
    /// How many nodes the token admits [default: 1]
    #[arg(long, value_name = "N", conflicts_with = "node")]
    max_nodes: Option<std::num::NonZeroU32>,
    /// Admit managers instead of controller and replica nodes
    #[arg(long)]
    manager: bool,
    /// Admit only this node, even if it exists, such as one whose certificate has expired
    #[arg(long, conflicts_with = "manager")]
    node: Option<String>,
}

#[derive(clap::Args)]
pub struct JoinArguments {
    /// Managers, including the leader, such as https://host-1:7400
    #[arg(value_name = "URL,...", value_delimiter = ',', required = true)]
    managers: Vec<String>,
    /// The output of `pipevol cluster token`
    #[arg(long, env = "PIPEVOL_JOIN_TOKEN", hide_env_values = true)]
    token: String,
    /// The daemon that the node runs
    #[arg(long)]
    #[arg(value_parser = build_variant_parser::<NodeRole>(&["replica", "controller", "manager"]))]
    role: NodeRole,
    #[command(flatten)]
    node: NodeArguments,
    /// For a replica node, one directory on each disk [default: DIR/replica]
    #[arg(long, value_name = "PATH,...", value_delimiter = ',', value_parser = parse_listed_path)]
    disks: Vec<PathBuf>,
}

#[derive(clap::Args)]
struct NodeArguments {
    /// This host's name or IPv4 address, as other hosts know it; also its failure domain
    #[arg(long)]
    host: String,
    /// The address that other nodes connect to [default: that of --host]
    #[arg(long)]
    ip: Option<IpAddr>,
    /// Port of the daemon [default: 7400 for a manager, 7401 for a controller, 7402 for a replica]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Name of the node [default: HOST-ROLE]
    #[arg(long)]
    name: Option<String>,
    /// Failure domain of the rack [default: none shared with another host]
    #[arg(long)]
    rack: Option<String>,
    /// More host names or IP addresses that API and NBD clients use for this host
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    tls_names: Vec<String>,
    /// Directory of the configs, credentials and data
    #[arg(long, value_name = "DIR", default_value = "/var/lib/pipevol")]
    #[arg(value_parser = parse_absolute_path)]
    data_dir: PathBuf,
}

/// A node that is about to be configured on this host.
struct NewNode {
    role: NodeRole,
    config: NodeConfig,
    tls_names: Vec<String>,
    directory: PathBuf,
}

/// The tables that the configs of controllers and replicas share.
#[derive(Deserialize)]
struct ExistingConfig {
    node: NodeConfig,
    cluster: ClusterConfig,
}

pub fn run(command: Command, context: &Context) -> Result<()> {
    match command {
        Command::Init(arguments) => initialize_cluster(*arguments, context),
        Command::Restart(arguments) => {
            context.run_with_client(super::restart::restart_cluster, arguments)
        }
        Command::Token(arguments) => context.run_with_client(print_join_token, arguments),
    }
}

fn initialize_cluster(arguments: InitArguments, context: &Context) -> Result<()> {
    let node = NewNode::prepare(arguments.node, NodeRole::Manager)?;
    let (config_path, client_path) = (node.get_config_path(), node.get_client_path());
    if config_path.exists() && !client_path.exists() {
        let config: ManagerConfig = load_config(&config_path)?;
        let node = NewNode { config: config.node.clone(), ..node };
        node.write_operator_files(&config, Vec::new())?;
        eprintln!(
            "Kept the cluster and the settings in {}, and wrote {}",
            config_path.display(),
            client_path.display()
        );
        return node.print_start_command(context);
    }
    let etcd = (!arguments.etcd.is_empty()).then_some(EtcdConfig {
        endpoints: arguments.etcd,
        ca_file: arguments.etcd_ca,
        certificate_file: arguments.etcd_cert,
        key_file: arguments.etcd_key,
        user: None,
    });
    let (id, credentials) = (ClusterId(rand::random()), ManagerCredentials::generate());
    let config = ManagerConfig::new(node.config.clone(), id, credentials, node.get_data_dir());
    node.write_manager_files(ManagerConfig { etcd, ..config }, Vec::new())?;
    node.print_start_command(context)
}

async fn print_join_token(
    arguments: TokenArguments,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let scope = match arguments.node {
        Some(name) => JoinScope::Node(name),
        None if arguments.manager => JoinScope::NewManagers,
        None => JoinScope::NewNodes,
    };
    let request = JoinTokenRequest {
        scope,
        lifetime_ms: arguments.lifetime,
        node_count: arguments.max_nodes,
    };
    let token = client.create_join_token(&request).await?;
    context.print_result(&token, |token| println!("{}", token.token.expose()))
}

pub fn run_join(arguments: JoinArguments, context: &Context) -> Result<()> {
    let JoinArguments { managers, token, role, node, disks } = arguments;
    ensure!(disks.is_empty() || role == NodeRole::Replica, "--disks requires --role replica");
    for (index, disk) in disks.iter().enumerate() {
        ensure!(!disks[..index].contains(disk), "--disks lists {} twice", disk.display());
    }
    let node = NewNode::prepare(node, role)?;
    let existing = node.load_existing_config()?;
    let address = node.config.get_advertised_address().ip().to_string();
    let tls_names = [&[address], &node.tls_names[..]].concat();
    let request = JoinRequest { role, name: node.config.name.clone(), tls_names };
    match (block_on(join_cluster(&managers, &Secret::new(token), &request))?, existing) {
        (JoinReply::Manager(template), _) => node.write_manager_files(*template, managers)?,
        (JoinReply::Node { cluster_id, credential }, Some(cluster)) => {
            let path = node.get_config_path();
            ensure!(cluster.id == cluster_id, "{} belongs to another cluster", path.display());
            replace_private_file(&cluster.credential_file, credential.format_pem())?;
        }
        (JoinReply::Node { cluster_id: id, credential }, None) => {
            let credential_file = node.directory.join(format!("{role}.pem"));
            replace_private_file(&credential_file, credential.format_pem())?;
            let cluster = ClusterConfig {
                id,
                managers,
                credential_file,
                token: None,
                encrypt_loopback: false,
            };
            node.write_node_config(cluster, disks)?;
        }
    }
    node.print_start_command(context)
}

impl NewNode {
    fn prepare(arguments: NodeArguments, role: NodeRole) -> Result<Self> {
        let NodeArguments { host, ip, port, name, rack, mut tls_names, data_dir } = arguments;
        let ip = ip.map_or_else(|| resolve_host(&host), Ok)?;
        let port = port.unwrap_or(match role {
            NodeRole::Manager => 7400,
            NodeRole::Controller => 7401,
            NodeRole::Replica => 7402,
        });
        // On the host itself, its name may resolve to another of its addresses.
        let listen_ip = match ip {
            _ if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        tls_names.extend((host != ip.to_string()).then(|| host.clone()));
        let config = NodeConfig {
            name: name.unwrap_or_else(|| format!("{host}-{role}")),
            host,
            rack,
            listen: SocketAddr::new(listen_ip, port),
            advertise_address: Some(SocketAddr::new(ip, port)),
        };
        config.validate()?;
        create_private_directory(&data_dir)?;
        Ok(Self { role, config, tls_names, directory: data_dir })
    }

    fn get_config_path(&self) -> PathBuf {
        self.directory.join(format!("{}.toml", self.role))
    }

    fn get_data_dir(&self) -> PathBuf {
        self.directory.join(self.role.as_str())
    }

    /// A node that joins again keeps its config, and replaces only its credential.
    fn load_existing_config(&self) -> Result<Option<ClusterConfig>> {
        let path = self.get_config_path();
        if self.role == NodeRole::Manager || !path.exists() {
            return Ok(None);
        }
        let ExistingConfig { node, cluster } = load_config(&path)?;
        ensure!(
            node.name == self.config.name,
            "{} belongs to node {}; pass that --name, or another --data-dir",
            path.display(),
            node.name
        );
        Ok(Some(cluster))
    }

    fn write_manager_files(&self, template: ManagerConfig, other_urls: Vec<String>) -> Result<()> {
        for path in [self.get_config_path(), self.get_client_path()] {
            ensure!(!path.exists(), "{} already exists; pass another --data-dir", path.display());
        }
        if let Some(etcd) = &template.etcd {
            parse_server_urls("--etcd", &etcd.endpoints)?;
            etcd.build_http_client().context("cannot load the TLS files for etcd")?;
        }
        let config = ManagerConfig {
            node: self.config.clone(),
            data_dir: self.get_data_dir(),
            tls_names: self.tls_names.clone(),
            require_tls: true,
            ..template
        };
        save_config(&self.get_config_path(), &config)?;
        self.write_operator_files(&config, other_urls)
    }

    fn get_client_path(&self) -> PathBuf {
        self.directory.join(CLIENT_CONFIG_FILE_NAME)
    }

    fn write_operator_files(&self, config: &ManagerConfig, other_urls: Vec<String>) -> Result<()> {
        let ManagerCredentials { admin_token, authority, .. } = &config.credentials;
        let pem = authority.issue_credential(&Subject::Operator.into(), None)?.format_pem();
        replace_private_file(&self.directory.join(OPERATOR_CREDENTIAL_FILE_NAME), &pem)?;
        let client = ClientConfig {
            managers: [self.list_own_urls(), other_urls].concat(),
            token: admin_token.clone(),
            tls_credential: Some(Secret::new(pem)),
        };
        Ok(save_config(&self.get_client_path(), &client)?)
    }

    /// The host's name survives a change of its address, and the address an outage of DNS.
    fn list_own_urls(&self) -> Vec<String> {
        let (host, address) = (self.config.host.as_str(), self.config.get_advertised_address());
        let mut resolved = (host, address.port()).to_socket_addrs().into_iter().flatten();
        let has_name = host.parse::<IpAddr>().is_err() && resolved.any(|other| other == address);
        let name_url = has_name.then(|| format!("https://{host}:{}", address.port()));
        name_url.into_iter().chain([format!("https://{address}")]).collect()
    }

    fn write_node_config(&self, cluster: ClusterConfig, disks: Vec<PathBuf>) -> Result<()> {
        let (path, node, data_dir) =
            (self.get_config_path(), self.config.clone(), self.get_data_dir());
        if self.role == NodeRole::Controller {
            return Ok(save_config(&path, &ControllerConfig::new(node, cluster, data_dir))?);
        }
        let data_dirs = if disks.is_empty() { vec![data_dir] } else { disks };
        Ok(save_config(&path, &ReplicaConfig::new(node, cluster, data_dirs))?)
    }

    fn print_start_command(&self, context: &Context) -> Result<()> {
        let (name, role, path) = (&self.config.name, self.role, self.get_config_path());
        let address = self.config.get_advertised_address();
        let message = format!(
            "Configured {role} node {name} at {address}. Start it with:\n  pipevol {role} --config {}",
            quote_argument(path.display())
        );
        let result = serde_json::json!({ "name": name, "address": address, "config": path });
        context.print_change(&result, &message)
    }
}

/// Many systems map their own name to 127.0.1.1, which no other host could connect to.
fn resolve_host(host: &str) -> Result<IpAddr> {
    if let Ok(ip) = host.parse() {
        return Ok(ip);
    }
    let addresses = (host, 0).to_socket_addrs().into_iter().flatten().map(|address| address.ip());
    let is_link_local = |ip: &IpAddr| matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local());
    addresses.filter(|ip| !ip.is_loopback() && !is_link_local(ip)).min().with_context(|| {
        format!("{host:?} resolves to no address that other hosts can reach; pass --ip ADDRESS")
    })
}

fn parse_absolute_path(text: &str) -> Result<PathBuf> {
    Ok(absolute(Path::new(text))?)
}

/// A space after a comma would make the path relative, and so place the disk on another file system.
fn parse_listed_path(text: &str) -> Result<PathBuf> {
    parse_absolute_path(text.trim())
}
