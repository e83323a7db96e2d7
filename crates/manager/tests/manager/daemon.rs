//! Real managers over HTTP, with the real client and agent.

use std::time::Duration;

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::store::{MetadataStore, Transaction, TransactionOutcome, add_checksum};
use pipevol_manager::{ManagerError, restore_backup, run_manager};
use pipevol_protocol::*;
use reqwest::Method;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::etcd_cluster::{EtcdCluster, reserve_addresses, wait_until};
use crate::fleet::assert_refused;

type RunningManager = (oneshot::Sender<()>, JoinHandle<Result<(), ManagerError>>);

pub struct Deployment {
    pub configs: Vec<ManagerConfig>,
    credentials: ManagerCredentials,
    urls: Vec<String>,
    managers: Vec<Option<RunningManager>>,
    directory: TempDir,
}

impl Deployment {
    pub fn new(manager_count: usize, etcd: Option<&EtcdCluster>) -> Self {
        let (directory, credentials) =
            (tempfile::tempdir().unwrap(), ManagerCredentials::generate());
        let addresses = reserve_addresses(manager_count);
        let configs = addresses.iter().enumerate().map(|(index, address)| {
            let node = NodeConfig::new(&index.to_string(), *address);
            let config = ManagerConfig::new(
                node,
                ClusterId(1),
                credentials.clone(),
                directory.path().into(),
            );
            ManagerConfig { etcd: etcd.map(|etcd| etcd.config.clone()), ..config }
        });
        Self {
            configs: configs.collect(),
            credentials,
            urls: addresses.iter().map(|address| format!("http://{address}")).collect(),
            managers: addresses.iter().map(|_| None).collect(),
            directory,
        }
    }

    pub async fn start_manager(&mut self, index: usize) {
        let (sender, receiver) = oneshot::channel();
        self.managers[index] =
            Some((sender, tokio::spawn(run_manager(self.configs[index].clone(), receiver))));
        let client = self.create_admin();
        wait_until("a manager leads", async || client.get_status().await.is_ok()).await;
    }

    pub async fn stop_manager(&mut self, index: usize) {
        let (sender, task) = self.managers[index].take().unwrap();
        drop(sender);
        task.await.unwrap().unwrap();
    }

    fn create_client(&self, token: &Secret) -> Client {
        Client::new(&ClientConfig {
            managers: self.urls.clone(),
            token: token.clone(),
            tls_credential: None,
        })
        .unwrap()
    }

    pub fn create_admin(&self) -> Client {
        self.create_client(&self.credentials.admin_token)
    }

    fn issue_credential(&self, role: NodeRole, name: &str) -> TlsCredential {
        let subject = Subject::Node(NodeIdentity { role, name: name.into(), serial: 1 });
        let issued = self.credentials.authority.issue_credential(&subject.into(), None).unwrap();
        TlsCredential::from_pem(&issued.format_pem()).unwrap()
    }

    /// A node that reports each assigned volume as healthy.
    async fn start_agent(&self, role: NodeRole) -> NodeAgent {
        let token = self.credentials.issue_node_token(role, role.as_str());
        let cluster = ClusterConfig {
            id: ClusterId(1),
            managers: self.urls.clone(),
            credential_file: self.directory.path().join(role.as_str()),
            token: Some(token),
            encrypt_loopback: false,
        };
        let disk = DiskReport {
            id: DiskId(1),
            path: "data".into(),
            capacity_bytes: 1 << 30,
            available_bytes: 1 << 30,
            ..DiskReport::default()
        };
        let node = NodeConfig::new(role.as_str(), reserve_addresses(1)[0]);
        let report = NodeReport { disks: vec![disk], ..Default::default() };
        let credential = self.issue_credential(role, role.as_str());
        let agent = NodeAgent::start(
            &node,
            &cluster,
            &credential,
            Registration::for_current_process(cluster.id, &node, "data".as_ref()),
            report,
        )
        .unwrap();
        let (mut receiver, reporter) = (agent.subscribe_assignments(), agent.clone());
        tokio::spawn(async move {
            while receiver.changed().await.is_ok() {
                let assignments = receiver.borrow_and_update().clone().unwrap();
                reporter.update_report(|report| {
                    report.applied_version = assignments.version;
                    report.volumes = assignments
                        .volumes
                        .iter()
                        .map(|volume| (volume.spec.id, build_volume_report()))
                        .collect();
                });
            }
        });
        self.wait_for_node(role.as_str(), NodeState::Up).await;
        agent
    }

    async fn wait_for_node(&self, name: &str, state: NodeState) {
        let client = self.create_admin();
        let has_state = async || client.get_node(name).await.is_ok_and(|node| node.state == state);
        wait_until(&format!("node {name} is {state:?}"), has_state).await;
    }

    /// Starts all managers and two nodes, and creates volume `db`.
    async fn start_with_volume(&mut self) -> (NodeAgent, VolumeId) {
        for index in 0..self.configs.len() {
            self.start_manager(index).await;
        }
        self.start_agent(NodeRole::Replica).await;
        let controller = self.start_agent(NodeRole::Controller).await;
        (controller, self.create_volume("db").await)
    }

    async fn create_volume(&self, name: &str) -> VolumeId {
        let request = CreateVolumeRequest {
            name: name.into(),
            size_bytes: 1,
            replica_count: Some(1),
            ..Default::default()
        };
        let volume = self.create_admin().create_volume(&request).await.unwrap();
        assert_eq!((volume.state, volume.size_bytes), (VolumeState::Healthy, 4096));
        volume.id
    }

    async fn send_request(&self, method: Method, path: &str, token: &Secret) -> reqwest::Response {
        let request =
            build_http_client().unwrap().request(method, format!("{}{path}", self.urls[0]));
        request.bearer_auth(token.expose()).send().await.unwrap()
    }
}

fn build_volume_report() -> VolumeReport {
    let replica = ReplicaStatus {
        slowness: None,
        disk: DiskId(1),
        state: ReplicaState::Healthy,
        rebuild_percent: None,
        is_erasable: false,
        is_removable: false,
        statistics: Default::default(),
    };
    let status = VolumeStatus {
        group_progress: None,
        lacks_only_space: false,
        has_fenced_member: false,
        unrecorded_stamp: None,
        snapshots: Vec::new(),
        state: VolumeState::Healthy,
        reason: None,
        outage: None,
        retention: None,
        revision: Revision(0),
        replicas: vec![replica],
    };
    let mut counters = IoCounters::default();
    counters.write.record_request(4096, Duration::from_micros(1500), false);
    VolumeReport {
        status,
        evidence: None,
        counters,
        exports: Vec::new(),
        query_results: Vec::new(),
    }
}

/// Succeeds only if the stored membership has the preceding revision.
async fn commit_revision(controller: &NodeAgent, volume: VolumeId, revision: u64) {
    let membership =
        Membership { revision: Revision(revision), ..Membership::for_new_volume(vec![DiskId(1)]) };

    let stamp = RecordStamp { revision: Revision(revision - 1), ..membership.get_stamp() };
    let request = CommitRequest {
        is_slow_eviction: false,
        unreachable_members: Vec::new(),
        volume,
        spec_version: u64::MAX,
        expected: stamp,
        membership,
        feature_level: FeatureLevel::LATEST,
    };
    let mut outcome = None;
    wait_until("the commit has an outcome", async || {
        outcome = controller.commit_membership(&request).await.map(|reply| reply.outcome);
        outcome.is_some()
    })
    .await;
    let Some(CommitOutcome::Current(stored)) = outcome else { panic!("{outcome:?}") };
    assert_eq!(stored, Membership { tag: stored.tag, ..request.membership });
}

/// Kills the leader and then stops the next one, with a commit after each. Ends at revision 3.
async fn check_commits_survive_leader_loss(deployment: &mut Deployment) -> (NodeAgent, VolumeId) {
    let (controller, volume) = deployment.start_with_volume().await;
    let client = deployment.create_admin();
    commit_revision(&controller, volume, 1).await;
    for (revision, is_killed) in [(2, true), (3, false)] {
        let leader: usize = client.get_status().await.unwrap().leader.parse().unwrap();
        if is_killed {
            let (_sender, task) = deployment.managers[leader].take().unwrap();
            task.abort();
            assert!(task.await.unwrap_err().is_cancelled());
        } else {
            deployment.stop_manager(leader).await;
        }
        if deployment.configs.len() > 1 {
            assert_ne!(client.get_status().await.unwrap().leader, leader.to_string());
        }
        let config = &deployment.configs[leader];
        wait_until("the store is closed", async || MetadataStore::open(config).is_ok()).await;
        deployment.start_manager(leader).await;
        commit_revision(&controller, volume, revision).await;
    }
    wait_until("every node has reported to the new leader", async || {
        let status = client.get_status().await.unwrap();
        (status.managers.up, status.volumes.healthy) == (deployment.configs.len(), 1)
    })
    .await;
    (controller, volume)
}

#[tokio::test]
async fn single_manager_keeps_commits_across_restarts() {
    check_commits_survive_leader_loss(&mut Deployment::new(1, None)).await;
}

#[tokio::test]
async fn three_managers_keep_commits_across_manager_and_etcd_failures() {
    let mut etcd = EtcdCluster::start().await;
    let mut deployment = Deployment::new(3, Some(&etcd));
    let (controller, volume) = check_commits_survive_leader_loss(&mut deployment).await;
    etcd.kill_member(0);
    commit_revision(&controller, volume, 4).await;

    // Without a quorum not even a refusal is definite, since another manager may be leading.
    etcd.kill_member(1);
    let request = CommitRequest {
        is_slow_eviction: false,
        unreachable_members: Vec::new(),
        spec_version: u64::MAX,
        volume: VolumeId(0),
        expected: Default::default(),
        membership: Membership::default(),
        feature_level: FeatureLevel::LATEST,
    };
    assert_eq!(controller.commit_membership(&request).await, None);
}

#[tokio::test]
async fn only_a_standby_that_followed_the_store_inherits_the_check_of_the_records() {
    let etcd = EtcdCluster::start().await;
    let mut deployment = Deployment::new(2, Some(&etcd));
    let (controller, _) = deployment.start_with_volume().await;
    // A node that never completes its report stands for one that is down.
    controller.update_report(|report| report.is_inspecting_stores = true);
    let store = MetadataStore::open(&deployment.configs[0]).unwrap();
    let mut leader_values = std::collections::BTreeSet::new();
    wait_until("the leader has renewed its lease", async || {
        leader_values.insert(store.load_snapshot().await.unwrap().records.remove("leader"));
        leader_values.len() > 3
    })
    .await;

    let mut assignments = controller.subscribe_assignments();
    for (stopped_index, is_restarted) in [(0, false), (1, true)] {
        let term = assignments.borrow().as_ref().unwrap().version.term;
        let is_warming_up = async {
            let first = assignments.wait_for(|latest| latest.as_ref().unwrap().version.term > term);
            first.await.unwrap().as_ref().unwrap().is_warming_up
        };
        let replace_leader = async {
            deployment.stop_manager(stopped_index).await;
            if is_restarted {
                deployment.start_manager(stopped_index).await;
            }
        };
        assert_eq!(tokio::join!(is_warming_up, replace_leader).0, is_restarted);
    }
}

#[tokio::test]
async fn backup_migrates_the_embedded_store_to_etcd() {
    let mut deployment = Deployment::new(1, None);
    let (controller, volume) = deployment.start_with_volume().await;
    commit_revision(&controller, volume, 1).await;
    let backup = deployment.create_admin().create_backup().await.unwrap();
    deployment.stop_manager(0).await;

    let etcd = EtcdCluster::start().await;
    let config = &mut deployment.configs[0];
    let foreign = ManagerConfig { cluster_id: ClusterId(2), ..config.clone() };
    let result = run_manager(foreign, std::future::pending::<()>()).await;
    assert!(matches!(result, Err(ManagerError::ForeignCluster { .. })));
    assert!(matches!(
        restore_backup(config, backup.clone()).await,
        Err(ManagerError::StoreNotEmpty)
    ));
    config.etcd = Some(etcd.config.clone());
    restore_backup(config, backup).await.unwrap();
    deployment.start_manager(0).await;
    let admin = deployment.create_admin();
    assert_eq!(admin.get_status().await.unwrap().recovering_volume_count, 1);
    assert_eq!(admin.recover_metadata(&Default::default()).await.unwrap().volumes, []);
    let request = CommitRequest {
        is_slow_eviction: false,
        unreachable_members: Vec::new(),
        volume,
        spec_version: u64::MAX,
        expected: Default::default(),
        membership: Default::default(),
        feature_level: FeatureLevel::LATEST,
    };
    let outcome = controller.commit_membership(&request).await.unwrap().outcome;
    assert!(
        matches!(outcome, CommitOutcome::Current(stored) if stored.history[0].revision == Revision(1))
    );
}

#[tokio::test]
async fn every_route_checks_its_credential() {
    let mut deployment = Deployment::new(1, None);
    deployment.start_manager(0).await;
    let ManagerCredentials { admin_token, read_only_token, .. } = &deployment.credentials;
    let node_token = deployment.credentials.issue_node_token(NodeRole::Controller, "node");
    let foreign_token =
        ManagerCredentials::generate().issue_node_token(NodeRole::Controller, "node");
    let response = deployment.send_request(Method::GET, "/v1/openapi.json", read_only_token).await;
    let document: serde_json::Value = response.json().await.unwrap();
    for reference in document.to_string().split("\"$ref\":\"#").skip(1) {
        assert!(document.pointer(reference.split('"').next().unwrap()).is_some(), "{reference}");
    }

    let mut routes = vec![(Method::GET, "/metrics".to_string())];
    for (path, operations) in document["paths"].as_object().unwrap() {
        let methods = operations.as_object().unwrap().keys();
        routes.extend(
            methods.map(|method| {
                (method.to_uppercase().parse().unwrap(), path.replace(['{', '}'], ""))
            }),
        );
    }
    assert!(routes.len() > 25);
    routes.extend(
        ["register", "heartbeat", "assignments", "commit", "forwarded-commit", "join", "renew"]
            .map(|name| (Method::POST, format!("/v1/agent/{name}"))),
    );
    for (method, path) in routes {
        let get_status =
            async |token| deployment.send_request(method.clone(), &path, token).await.status();
        let empty_token = Secret::new("");
        let other_role_token = if path.contains("agent") { admin_token } else { &node_token };
        for (token, expected_status) in
            [(&empty_token, 401), (&foreign_token, 401), (other_role_token, 403)]
        {
            assert_eq!(get_status(token).await, expected_status, "{method} {path}");
        }
        assert_eq!(
            get_status(read_only_token).await == 403,
            method != Method::GET,
            "{method} {path}"
        );
    }
    assert_refused(
        deployment.create_client(&foreign_token).get_status().await,
        Unauthenticated,
        "token",
    );
}

#[tokio::test]
async fn lists_are_paged_and_metrics_describe_volumes() {
    let mut deployment = Deployment::new(1, None);
    deployment.start_with_volume().await;
    deployment.create_volume("logs").await;
    let token = &deployment.credentials.read_only_token;
    for (query, expected_name, expected_next) in
        [("limit=1", "db", Some("db")), ("limit=1&after=db", "logs", None)]
    {
        let response =
            deployment.send_request(Method::GET, &format!("/v1/volumes?{query}"), token).await;
        assert_eq!(
            response.headers().get(NEXT_PAGE_HEADER).map(|value| value.to_str().unwrap()),
            expected_next
        );
        let volumes: [VolumeInfo; 1] = response.json().await.unwrap();
        assert_eq!(volumes[0].name, expected_name);
    }
    let metrics =
        deployment.send_request(Method::GET, "/metrics", token).await.text().await.unwrap();
    for expected_line in [
        r#"pipevol_manager_is_leader 1"#,
        r#"pipevol_volume_state{volume="db",state="healthy",controller="controller"} 1"#,
        r#"pipevol_volume_request_duration_seconds_bucket{le="0.001024",volume="db",operation="write"} 0"#,
        r#"pipevol_volume_request_duration_seconds_bucket{le="0.002048",volume="db",operation="write"} 1"#,
    ] {
        assert!(
            metrics.lines().any(|line| line.replace("{}", "") == expected_line),
            "{expected_line} is not in\n{metrics}"
        );
    }
}

#[tokio::test]
async fn metrics_have_the_time_of_an_event_of_an_earlier_term() {
    let mut deployment = Deployment::new(1, None);
    deployment.start_with_volume().await;
    deployment.stop_manager(0).await;
    let config = &deployment.configs[0];
    wait_until("the store is closed", async || MetadataStore::open(config).is_ok()).await;
    deployment.start_manager(0).await;
    let events = deployment.create_admin().list_events(&EventQuery::default()).await.unwrap();
    let time_ms = events.iter().rfind(|event| event.kind == EventKind::Audit).unwrap().time_ms;
    let token = &deployment.credentials.read_only_token;
    let metrics =
        deployment.send_request(Method::GET, "/metrics", token).await.text().await.unwrap();
    let expected_line =
        format!(r#"pipevol_last_event_timestamp_seconds{{kind="audit"}} {}"#, time_ms / 1000);
    assert!(metrics.lines().any(|line| line == expected_line), "{metrics}");
}

#[tokio::test]
async fn closed_agent_is_down_before_its_heartbeats_time_out() {
    let mut deployment = Deployment::new(1, None);
    deployment.configs[0].policy.node_timeout_ms = 3_600_000;
    deployment.start_manager(0).await;
    let credential = deployment.issue_credential(NodeRole::Controller, "node");
    let urls = [deployment.urls[0].replace("http:", "https:")];
    let registration = Registration::for_current_process(
        ClusterId(1),
        &deployment.configs[0].node,
        "data".as_ref(),
    );
    let agent = NodeAgent::start_with_registration(&urls, &credential, registration).unwrap();
    agent.subscribe_assignments().changed().await.unwrap();
    deployment.wait_for_node("node", NodeState::Up).await;
    drop(agent);
    deployment.wait_for_node("node", NodeState::Down).await;
}

#[tokio::test]
async fn idle_connections_and_malformed_requests_do_not_disturb_the_api() {
    let mut deployment = Deployment::new(1, None);
    deployment.start_manager(0).await;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let mut streams = Vec::new();
    for _ in 0..4100 {
        streams.push(TcpStream::connect(deployment.configs[0].node.listen).await.unwrap());
    }
    streams[259].write_all(&[0xff; 100]).await.unwrap();
    for index in [0, 259] {
        let mut response = Vec::new();
        let closed = tokio::time::timeout(
            Duration::from_secs(60),
            streams[index].read_to_end(&mut response),
        );
        closed.await.expect("expected the manager to close the connection").unwrap();
    }
    // Within the limit, a burst closes no connection.
    streams[100].write_all(b"GET /health/live HTTP/1.0\r\n\r\n").await.unwrap();
    let mut response = String::new();
    streams[100].read_to_string(&mut response).await.unwrap();
    assert!(response.contains("200 OK"), "{response}");
    let request = build_http_client().unwrap().post(format!("{}/v1/volumes", deployment.urls[0]));
    let request =
        request.bearer_auth(deployment.credentials.admin_token.expose()).body(r#"{"nmae":1}"#);
    let error: ApiError = request.send().await.unwrap().json().await.unwrap();
    assert_refused::<()>(Err(error), InvalidArgument, "unknown field `nmae`");
}

#[tokio::test]
async fn deposed_leader_cannot_answer_a_commit_from_its_stale_state() {
    let etcd = EtcdCluster::start().await;
    let mut deployment = Deployment::new(1, Some(&etcd));
    let (controller, volume) = deployment.start_with_volume().await;
    commit_revision(&controller, volume, 1).await;

    // This is what another leader would write, while the first still trusts its lease.
    let store = MetadataStore::open(&deployment.configs[0]).unwrap();
    wait_until("the other leader has written", async || {
        let records = store.load_snapshot().await.unwrap().records;
        let key = format!("memberships/{volume}");
        let writes = [
            ("leader".into(), Some(add_checksum("leader", &format!("{} ", records["leader"])))),
            (
                key.clone(),
                Some(add_checksum(
                    &key,
                    &records[&key].replace("\"revision\":1", "\"revision\":2"),
                )),
            ),
        ];
        let expected_value = records.get("leader").cloned();
        let transaction =
            Transaction { guard_key: "leader", expected_value, writes: writes.into() };
        store.commit_transaction(&transaction).await.unwrap() == TransactionOutcome::Committed
    })
    .await;
    commit_revision(&controller, volume, 3).await;
}

#[tokio::test]
async fn commit_grants_only_the_stored_epoch_of_an_assigned_volume() {
    let mut deployment = Deployment::new(1, None);
    let (controller, volume) = deployment.start_with_volume().await;
    let request_grant = async |volume, revision, epoch| {
        let membership = Membership {
            revision: Revision(revision),
            epoch: Epoch(epoch),
            ..Membership::for_new_volume(vec![DiskId(1)])
        };
        let expected = RecordStamp {
            epoch: Epoch(if revision == 1 { 0 } else { 5 }),
            revision: Revision(revision - 1),
        };
        let request = CommitRequest {
            is_slow_eviction: false,
            unreachable_members: Vec::new(),
            volume,
            spec_version: u64::MAX,
            expected,
            membership,
            feature_level: FeatureLevel::LATEST,
        };
        controller.commit_membership(&request).await.map(|reply| reply.grant.is_some())
    };
    assert_eq!(request_grant(volume, 1, 5).await, Some(true));
    assert_eq!(request_grant(volume, 9, 6).await, Some(false));
    assert_eq!(request_grant(VolumeId(1), 2, 6).await, Some(false));
    assert_eq!(request_grant(volume, 2, 4).await, None, "expected a lower epoch to be refused");
}

#[tokio::test]
async fn registration_revokes_the_earlier_credentials_of_its_name() {
    let mut deployment = Deployment::new(1, None);
    let token = deployment.credentials.issue_node_token(NodeRole::Replica, "replica");
    let earlier_client = deployment.create_client(&token);
    deployment.start_manager(0).await;
    assert!(!earlier_client.is_credential_revoked().await);
    deployment.start_agent(NodeRole::Replica).await;
    assert!(earlier_client.is_credential_revoked().await);
}
