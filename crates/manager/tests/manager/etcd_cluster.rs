//! A real three-member etcd on loopback ports.

use std::net::{SocketAddr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use pipevol_api::{EtcdConfig, build_http_client};
use serde_json::{Value, json};
use tempfile::TempDir;

pub struct EtcdCluster {
    pub config: EtcdConfig,
    members: Vec<Child>,
    _directory: TempDir,
}

/// Free addresses. Their IP address is random within 127.0.0.0/8, so no outgoing connection or
/// concurrent test takes a port before its server binds it.
pub fn reserve_addresses(count: usize) -> Vec<SocketAddr> {
    let address = SocketAddr::from(([127, rand::random(), rand::random(), 2], 0));
    let listeners = Vec::from_iter((0..count).map(|_| TcpListener::bind(address).unwrap()));
    listeners.iter().map(|listener| listener.local_addr().unwrap()).collect()
}

pub async fn wait_until(description: &str, mut is_reached: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_reached().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

impl EtcdCluster {
    pub async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let urls =
            Vec::from_iter(reserve_addresses(6).iter().map(|address| format!("http://{address}")));
        let (client_urls, peer_urls) = urls.split_at(3);
        let peers = Vec::from_iter(
            peer_urls.iter().enumerate().map(|(index, url)| format!("e{index}={url}")),
        );
        let start_member = |index: usize| {
            let (client_url, peer_url) = (&client_urls[index], &peer_urls[index]);
            Command::new("etcd")
                .current_dir(&directory)
                .args(["--name", &format!("e{index}"), "--initial-cluster", &peers.join(",")])
                .args(["--listen-client-urls", client_url, "--advertise-client-urls", client_url])
                .args(["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url])
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .expect("these tests need etcd on the PATH (Debian package etcd-server)")
        };
        let config = EtcdConfig { endpoints: client_urls.to_vec(), ..Default::default() };
        let cluster =
            Self { config, members: (0..3).map(start_member).collect(), _directory: directory };
        let read = json!({ "key": "YQ==" });
        wait_until("etcd has a leader", async || {
            cluster.call_method("kv/range", &read).await.is_ok()
        })
        .await;
        cluster
    }

    /// Calls the member that a store tries first, without a credential.
    pub async fn call_method(&self, path: &str, body: &Value) -> reqwest::Result<Value> {
        let request =
            build_http_client().unwrap().post(format!("{}/v3/{path}", self.config.endpoints[0]));
        request
            .json(body)
            .timeout(Duration::from_secs(20))
            .send()
            .await?
            .error_for_status()?
            .json()
            .await
    }

    pub fn kill_member(&mut self, index: usize) {
        self.members[index].kill().unwrap();
        self.members[index].wait().unwrap();
    }
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        (0..self.members.len()).for_each(|index| self.kill_member(index));
    }
}
