//! What a project's token can do and see, and what its quota allows.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use pipevol_api::{ManagerConfig, load_config};
use serde_json::Value;

use crate::harness::*;

/// The operations that a project's token may call. Its role then decides by the method.
const PROJECT_OPERATIONS: &str = "listProjects listEvents listVolumeStatistics listVolumes createVolume getVolume
    updateVolume deleteVolume getVolumeStatistics getVolumeHistory verifyVolume attachVolume detachVolume releaseVolume commitMigration
    abortMigration listSnapshots listAllSnapshots createSnapshot createSnapshotGroup getSnapshotDiff deleteSnapshot
    revertSnapshot attachSnapshot detachSnapshot cloneSnapshot listImages getImage createImage deleteImage listSchedules
    createSchedule runSchedule deleteSchedule listBackupTargets startBackup listBackups startRestore verifyBackup
    deleteBackup listBackupJobs getBackupJob cancelBackupJob";
const CLUSTER_OPERATIONS: &str = "getStatus getOverview createBackup createJoinToken getRecoveryPlan recoverMetadata createProject
    updateProject deleteProject listTokens createToken revokeToken salvageVolume acceptLoss listBaseVolumes listNodes
    checkStop getNode listNodeAttachments createPluginCredential getDrainProgress cordonNode uncordonNode drainNode
    startMaintenance restartNode evacuateNode removeNode confirmHost deleteOrphans setFaults addDisk getDiskDrainProgress
    drainDisk removeDisk addBackupTarget removeBackupTarget rotateKeys";

struct Tenant<'a> {
    cluster: &'a TestCluster,
    token: String,
}

impl<'a> Tenant<'a> {
    /// Creates the project too, unless it is the default one.
    fn create(cluster: &'a TestCluster, project: &str) -> Self {
        if project != "default" {
            cluster.run_command(&format!("project create {project}"));
        }
        Self {
            cluster,
            token: cluster.run_command(&format!(
                "token create {project}-ci --project {project} --role operator"
            )),
        }
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = self.cluster.build_command(arguments);
        command.env("PIPEVOL_TOKEN", &self.token);
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        self.build_command(arguments).expect_success()
    }

    fn list_names(&self, arguments: &str, field: &str) -> Vec<String> {
        let items = self.build_command(arguments).expect_json();
        items.as_array().unwrap().iter().map(|item| item[field].as_str().unwrap().into()).collect()
    }
}

/// Returns the status and the body. `extra_lines` are further header lines.
fn send_request(
    cluster: &TestCluster,
    token: &str,
    route: &str,
    extra_lines: &str,
    body: &str,
) -> (u16, String) {
    let response = fetch_response(cluster, token, route, extra_lines, body);
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
}

/// Returns the response with its headers.
fn fetch_response(
    cluster: &TestCluster,
    token: &str,
    route: &str,
    extra_lines: &str,
    body: &str,
) -> String {
    let mut stream = TcpStream::connect(cluster.get_node("manager-1").unwrap().address).unwrap();
    let length = body.len();
    write!(stream, "{route} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n{extra_lines}Content-Length: {length}\r\n\r\n{body}").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn every_route_has_a_rule_for_each_kind_of_token() {
    let cluster = TestCluster::start();
    let operator = Tenant::create(&cluster, "acme").token;
    let [reader, cluster_reader, revoked] =
        [("reader", "--project acme"), ("on-call", "--all-projects"), ("old", "--all-projects")]
            .map(|(name, scope)| {
                cluster.run_command(&format!("token create {name} {scope} --role reader"))
            });
    let expired =
        cluster.run_command("token create brief --project acme --role operator --expires 1ms");
    cluster.run_command("token revoke old");
    cluster
        .build_command("token create root --all-projects --role operator")
        .expect_failure("must have the role reader");
    let config: ManagerConfig = load_config(&cluster.get_config_path("manager-1")).unwrap();
    let (admin, read_only) =
        (cluster.get_admin_token(), config.credentials.read_only_token.expose().to_owned());
    let plugin = pipevol::block_on(cluster.client.create_plugin_credential("controller-1"))
        .unwrap()
        .token
        .expose()
        .to_owned();
    let forged = reader.replace(":acme:", "::");

    let document: Value =
        serde_json::from_str(&send_request(&cluster, &admin, "GET /v1/openapi.json", "", "").1)
            .unwrap();
    let mut untested = BTreeSet::from_iter(
        PROJECT_OPERATIONS.split_whitespace().chain(CLUSTER_OPERATIONS.split_whitespace()),
    );
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let id = operation["operationId"].as_str().unwrap();
            assert!(untested.remove(id), "{id} has no rule in this test");
            let (is_for_projects, is_read) =
                (PROJECT_OPERATIONS.split_whitespace().any(|other| other == id), method == "get");
            // The unknown parameter makes an allowed request fail before it has any effect.
            let route =
                format!("{} {}?unknown=1", method.to_uppercase(), path.replace(['{', '}'], ""));
            let get_status = |is_allowed| if is_allowed { 400 } else { 403 };
            for (token, expected_status) in [
                (&admin, 400),
                (&read_only, get_status(is_read)),
                (&cluster_reader, get_status(is_read)),
                (&operator, get_status(is_for_projects)),
                (&reader, get_status(is_for_projects && is_read)),
                (&plugin, 403),
                (&revoked, 401),
                (&expired, 401),
                (&forged, 401),
            ] {
                let (status, body) = send_request(&cluster, token, &route, "", "");
                assert_eq!(status, expected_status, "{route} with {token}: {body}");
            }
        }
    }
    assert_eq!(untested, BTreeSet::new());
}

#[test]
fn token_sees_nothing_of_another_project() {
    let cluster = TestCluster::start();
    cluster.run_command(&format!(
        "backup target add t file://{}/backups",
        cluster.get_directory().display()
    ));
    let projects = ["alpha", "beta", "default"];
    let tenants = projects.map(|project| Tenant::create(&cluster, project));
    let mut backup_ids = Vec::new();
    for (index, (tenant, project)) in tenants.iter().zip(projects).enumerate() {
        // Every project uses the same names, and one of its own.
        for name in ["db", &format!("secret-{index}")] {
            tenant.run_command(&format!("volume create {name} --size 1M --label app=shop"));
        }
        write_pattern(&tenant.run_command("volume attach db"), 0..MIB, Pattern(index as u64 + 1));
        tenant.run_command(&format!("snapshot create db@old secret-{index}@old"));
        tenant.run_command("image create golden db@old");
        tenant.run_command("schedule create nightly --selector app=shop --cron @daily --keep 1");
        assert!(tenant.run_command("schedule run nightly").starts_with("nightly-"));
        backup_ids.push(tenant.run_command(&format!("backup create {project}:db@old --target t")));
    }

    for (index, tenant) in tenants.iter().enumerate() {
        assert_eq!(tenant.list_names("volume list", "name"), ["db", &format!("secret-{index}")]);
        assert_eq!(tenant.list_names("image list", "name"), ["golden"]);
        assert_eq!(tenant.list_names("project list", "name"), [projects[index]]);
        assert_eq!(tenant.list_names("backup list --target t", "id"), [backup_ids[index].as_str()]);
        assert_eq!(tenant.list_names("backup jobs", "volume"), ["db"]);
        assert_eq!(tenant.list_names("snapshot list db", "name").len(), 2);
        assert_eq!(tenant.build_command("schedule list").expect_json()[0]["volume_count"], 2);
        tenant.run_command("volume clone db@old cloned");
        tenant.run_command("volume create booted --image golden");
        tenant.run_command(&format!("backup restore {} restored --target t", backup_ids[index]));
        for name in ["db", "cloned", "booted", "restored"] {
            assert_pattern(
                &tenant.run_command(&format!("volume attach {name}")),
                0..MIB,
                Pattern(index as u64 + 1),
            );
        }

        let other_index = (index + 1) % projects.len();
        let (other, other_backup) = (projects[other_index], &backup_ids[other_index]);
        for path in ["/metrics", "/v1/events", "/v1/stats", "/v1/snapshots", "/v1/volumes?after=a"]
        {
            let (status, body) =
                send_request(&cluster, &tenant.token, &format!("GET {path}"), "", "");
            assert!(status == 200 && body.contains(&format!("secret-{index}")), "{path}: {body}");
            for hidden in (0..3).filter(|hidden| *hidden != index) {
                assert!(
                    !body.contains(&format!("secret-{hidden}"))
                        && !body.contains(&format!("{}:", projects[hidden])),
                    "{path}: {body}"
                );
            }
        }
        for command in [
            format!("volume show {other}:db"),
            format!("volume show {other}:absent"),
            format!("volume create {other}:new --size 1M"),
            format!("volume create new --size 1M --project {other}"),
            format!("volume create new --image {other}:golden"),
            format!("volume clone {other}:db@old new"),
            format!("volume clone db@old {other}:new"),
            format!("snapshot create db@new {other}:db@new"),
            format!("image create new {other}:db@old"),
            format!("image create {other}:new db@old"),
            format!("schedule run {other}:nightly"),
            format!("schedule create {other}:new --selector app=shop --cron @daily --keep 1"),
            format!("backup create {other}:db@old --target t"),
            format!("backup restore {} {other}:new --target t", backup_ids[index]),
            format!("events --volume {other}:db"),
        ] {
            tenant.build_command(&command).expect_failure("the token is for project");
        }
        let body = format!(
            r#"{{"name": "new", "snapshot": {{"volume": "{other}:db", "snapshot": "old"}}}}"#
        );
        for (route, body, expected_status) in [
            ("POST /v1/volumes".into(), body.as_str(), 403),
            (format!("GET /v1/volumes?project={other}"), "", 403),
            (format!("GET /v1/volumes/{}:{other}:db", projects[index]), "", 400),
            (format!("GET /v1/volumes/secret-{other_index}"), "", 404),
        ] {
            assert_eq!(
                send_request(&cluster, &tenant.token, &route, "", body).0,
                expected_status,
                "{route}"
            );
        }
        let absent_id = "f".repeat(32);
        for route in [
            "POST /v1/backup-targets/t/backups/ID/verify",
            "DELETE /v1/backup-targets/t/backups/ID",
            "POST /v1/backup-targets/t/backups/ID/restore",
            "GET /v1/backup-jobs/ID",
            "POST /v1/backup-jobs/ID/cancel",
        ] {
            let body = if route.ends_with("restore") { r#"{"volume": "new"}"# } else { "" };
            let [foreign, absent] = [other_backup, &absent_id].map(|id| {
                let (status, text) =
                    send_request(&cluster, &tenant.token, &route.replace("ID", id), "", body);
                (status, text.replace(id, "ID"))
            });
            assert_eq!((foreign.0, &foreign), (404, &absent), "{route}");
        }
        let body = format!(r#"{{"name": "keyed-{index}", "size_bytes": 4096}}"#);
        wait_until(
            || {
                send_request(
                    &cluster,
                    &tenant.token,
                    "POST /v1/volumes",
                    "Idempotency-Key: same\r\n",
                    &body,
                )
            },
            |(status, _)| *status == 200,
        );
        tenant.build_command("volume set db --max-iops 0").expect_failure("only an administrator");
    }

    let port = pipevol::cluster::reserve_ports(1).unwrap().remove(0);
    let attach = |index: usize| {
        tenants[index].build_command(&format!(
            "volume attach secret-{index} --listen {}",
            format_url(&port).replace("http://", "")
        ))
    };
    attach(0).expect_success();
    attach(1).expect_failure("in use by the export of another project");
    assert_contains(
        cluster.run_command("events --volume alpha:secret-0 --json"),
        "token alpha:alpha-ci from 127.0.0.1",
    );
}

#[test]
fn administrator_reaches_by_a_short_name_only_the_volumes_that_it_has_named() {
    let cluster = TestCluster::start();
    let tenant = Tenant::create(&cluster, "acme");
    tenant.run_command("volume create own --size 1M --project acme");
    cluster.build_command("volume delete own --yes").expect_failure("does not exist");
    cluster.run_command("volume create source --size 1M");
    cluster.run_command("snapshot create source@old");
    cluster.run_command("image create golden source@old");
    cluster.run_command("volume create given --image golden --project acme");
    assert_eq!(cluster.build_command("volume show given").expect_json()["name"], "acme:given");
    let volume = tenant.build_command("volume show given").expect_json();
    assert_eq!((&volume["name"], &volume["image"]), (&"given".into(), &Value::Null));
    cluster.run_command("volume create given --size 1M");
    cluster.build_command("volume show given").expect_failure("several projects");
    cluster.run_command("volume delete default:given --yes");
    cluster
        .build_command("volume create new --size 1M --project absent")
        .expect_failure("project \"absent\" does not exist");

    cluster.build_command("project delete acme").expect_failure("it has volumes");
    for name in ["given", "acme:own"] {
        cluster.run_command(&format!("volume delete {name} --yes"));
    }
    cluster.build_command("project delete acme").expect_failure("it has tokens");
    cluster.run_command("token revoke acme-ci");
    cluster.run_command("project delete acme");
    cluster.build_command("project delete default").expect_failure("default project");
}

#[test]
fn token_counts_only_the_clones_of_its_project() {
    let cluster = TestCluster::start();
    let tenant = Tenant::create(&cluster, "acme");
    tenant.run_command("volume create source --size 1M");
    tenant.run_command("snapshot create source@old");
    tenant.run_command("image create golden source@old");
    tenant.run_command("volume create own --image golden");
    cluster.run_command("volume create other --image acme:golden");
    assert_eq!(tenant.build_command("image list").expect_json()[0]["clone_count"], 1);
    let (_, image) = send_request(&cluster, &tenant.token, "GET /v1/images/golden", "", "");
    assert_eq!(serde_json::from_str::<Value>(&image).unwrap()["clone_count"], 1);
    assert_eq!(cluster.build_command("image list").expect_json()[0]["clone_count"], 2);
}

#[test]
fn quota_bounds_every_way_to_grow_even_under_concurrent_requests() {
    let cluster = TestCluster::start();
    let tenant = Tenant::create(&cluster, "acme");
    cluster.run_command(&format!(
        "backup target add t file://{}/backups",
        cluster.get_directory().display()
    ));
    cluster.run_command("project set acme --max-size 6M --max-volumes 3 --max-snapshots 2");
    let count_successes = |format_command: fn(usize) -> String| {
        let results = std::thread::scope(|scope| {
            let commands = (0..8).map(|index| tenant.build_command(&format_command(index)));
            let threads = Vec::from_iter(
                commands.map(|mut command| scope.spawn(move || command.output().unwrap())),
            );
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        });
        let failures = results.iter().filter(|output| !output.status.success());
        failures.clone().for_each(|output| {
            assert_contains(String::from_utf8_lossy(&output.stderr), "quota of project acme")
        });
        results.len() - failures.count()
    };
    tenant.run_command("volume create db --size 1M");
    tenant.run_command("volume create log --size 1M");
    tenant.run_command("snapshot create db@old");
    tenant
        .build_command("snapshot create db@pair log@pair")
        .expect_failure("--max-snapshots is 2, it uses 1, and this needs 2 more");
    assert_eq!(count_successes(|index| format!("snapshot create log@s{index}")), 1);
    let backup = tenant.run_command("backup create db@old --target t");
    assert_eq!(count_successes(|index| format!("volume clone db@old clone-{index}")), 1);
    let growing_commands = [
        "volume create new --size 1M",
        "volume clone db@old new",
        "image create new db@old",
        &format!("backup restore {backup} new --target t"),
    ];
    growing_commands
        .iter()
        .for_each(|command| tenant.build_command(command).expect_failure("--max-volumes"));

    cluster.run_command("project set acme --max-volumes unlimited");
    tenant.run_command("image create golden db@old");
    assert_eq!(count_successes(|index| format!("volume create v{index} --image golden")), 2);
    growing_commands
        .iter()
        .for_each(|command| tenant.build_command(command).expect_failure("--max-size"));
    tenant.build_command("volume resize db --size 2M").expect_failure("--max-size");
    let usage = &tenant.build_command("project list").expect_json()[0]["usage"];
    assert_eq!(
        *usage,
        serde_json::json!({"size_bytes": 6 * MIB, "volume_count": 6, "snapshot_count": 2})
    );
    cluster.run_command("volume create unbounded --size 1G");
    cluster.run_command("project set acme --max-size 1M");
    tenant.run_command("volume set db --label still=works");
}

#[test]
fn revocation_and_ownership_survive_a_restore_of_the_metadata() {
    let cluster = TestCluster::start();
    let (kept, revoked) = (Tenant::create(&cluster, "acme"), Tenant::create(&cluster, "default"));
    cluster.run_command("metadata backup backup.json");
    write_pattern(
        &[kept.run_command("volume create db --size 1M"), kept.run_command("volume attach db")][1],
        0..MIB,
        Pattern(1),
    );
    cluster.run_command("volume create old --size 1M");
    cluster.run_command("token revoke default-ci");
    revoked.build_command("volume list").expect_failure("was revoked");

    cluster.kill_all_nodes().unwrap();
    cluster.wipe_node("manager-1");
    cluster
        .run_command("metadata restore backup.json --manager-config nodes/manager-1/config.toml");
    cluster.start_nodes(&["manager-1"]).unwrap();
    wait_until(
        || cluster.build_command("status").output().unwrap().status.success(),
        |is_leading| *is_leading,
    );
    revoked.build_command("volume list").expect_failure("until most nodes have reported");
    cluster.start_stopped_nodes();
    cluster.run_command("metadata recover --yes");
    revoked.build_command("volume list").expect_failure("was revoked");
    assert_eq!(cluster.build_command("token list").expect_json().as_array().unwrap().len(), 1);
    assert_eq!(kept.list_names("volume list", "name"), ["db"]);
    assert_pattern(&kept.run_command("volume attach db"), 0..MIB, Pattern(1));

    // Over TLS, a tenant's config needs only the URL and the token, which names the CA.
    let token = Tenant::create(&cluster, "default").token;
    let address = cluster.get_node("manager-1").unwrap().address;
    std::fs::write(
        cluster.get_directory().join("tenant.toml"),
        format!("managers = ['https://{address}']\ntoken = '{token}'"),
    )
    .unwrap();
    assert_contains(cluster.run_command("volume list --config tenant.toml"), "old");
    revoked.build_command("volume list").expect_failure("was revoked");
}

#[test]
fn pages_of_a_token_follow_its_own_names_and_name_no_other_backup() {
    let cluster = TestCluster::start();
    let directory = cluster.get_directory().display();
    cluster.run_command(&format!("backup target add t file://{directory}/backups"));
    let tenants = ["alpha", "omega"].map(|project| Tenant::create(&cluster, project));
    let backup_ids = tenants.each_ref().map(|tenant| {
        tenant.run_command("volume create db --size 1M");
        tenant.run_command("volume create log --size 1M");
        tenant.run_command("snapshot create db@old log@old");
        let mut ids = ["db", "log"]
            .map(|volume| tenant.run_command(&format!("backup create {volume}@old --target t")));
        ids.sort();
        ids
    });
    for (index, tenant) in tenants.iter().enumerate() {
        let mut after = String::new();
        for id in &backup_ids[index] {
            let route = format!("GET /v1/backup-targets/t/backups?limit=1{after}");
            let response = fetch_response(&cluster, &tenant.token, &route, "", "");
            let has_foreign_id = backup_ids[1 - index].iter().any(|id| response.contains(id));
            assert!(response.contains(id) && !has_foreign_id, "{response}");
            after = format!("&after={id}");
        }
        for (path, field) in [
            ("volumes?after=db", "name"),
            ("stats?after=db", "name"),
            ("snapshots?after=db@old", "volume"),
        ] {
            let (_, body) =
                send_request(&cluster, &tenant.token, &format!("GET /v1/{path}"), "", "");
            let items: Vec<Value> = serde_json::from_str(&body).unwrap();
            assert_eq!(Vec::from_iter(items.iter().map(|item| &item[field])), ["log"], "{path}");
        }
    }
}

#[test]
fn unfinished_clone_does_not_name_its_source_in_another_project() {
    let cluster = TestCluster::start();
    let tenant = Tenant::create(&cluster, "acme");
    cluster.run_command("volume create secret --size 1M");
    cluster.run_command("snapshot create secret@old");
    let replicas = ["replica-1", "replica-2", "replica-3"];
    replicas.iter().for_each(|node| cluster.pause_node(node).unwrap());
    let (route, body) = ("POST /v1/volumes/secret/snapshots/old/clone", r#"{"name": "acme:copy"}"#);
    let token = cluster.get_admin_token();
    std::thread::scope(|scope| {
        scope.spawn(|| send_request(&cluster, &token, route, "Idempotency-Key: clone\r\n", body));
        let (_, volume) = wait_until(
            || send_request(&cluster, &tenant.token, "GET /v1/volumes/copy", "", ""),
            |(status, _)| *status == 200,
        );
        replicas.iter().for_each(|node| cluster.resume_node(node).unwrap());
        assert!(volume.contains("being cloned") && !volume.contains("secret"), "{volume}");
    });
}

#[test]
fn revocation_ends_a_backup_request_that_waits_for_its_volume() {
    let cluster = TestCluster::start();
    let directory = cluster.get_directory().display();
    cluster.run_command(&format!("backup target add t file://{directory}/backups"));
    let tenant = Tenant::create(&cluster, "acme");
    tenant.run_command("volume create db --size 1M");
    tenant.run_command("snapshot create db@old");
    cluster.kill_node("controller-1").unwrap();
    wait_until(
        || tenant.build_command("volume show db").expect_json(),
        |volume| volume["state"] == "unavailable",
    );
    let (route, body) =
        ("POST /v1/backup-targets/t/backups", r#"{"volume": "db", "snapshot": "old"}"#);
    let send = |extra_lines| send_request(&cluster, &tenant.token, route, extra_lines, body);
    std::thread::scope(|scope| {
        let waiting_request = scope.spawn(|| send(""));
        // The work of this request continues after its response.
        assert_eq!(send("Idempotency-Key: backup\r\n").0, 202);
        cluster.run_command("token revoke acme-ci");
        cluster.start_stopped_nodes();
        let (status, body) = waiting_request.join().unwrap();
        assert_eq!(status, 401, "{body}");
    });
    cluster.run_command("backup create acme:db@old --target t");
    assert_eq!(cluster.build_command("backup jobs").expect_json().as_array().unwrap().len(), 1);
}
