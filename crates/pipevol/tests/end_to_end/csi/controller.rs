//! The identity and controller services, and the credential of a node plugin.

use pipevol_api::{Client, ClientConfig, ErrorCode, load_config};
use pipevol_csi::TOPOLOGY_KEY;
use tonic::Code::*;

use super::*;

#[test]
fn creation_is_idempotent_and_refuses_what_the_specification_lists() {
    let cluster = TestCluster::start();
    let plugin = Plugin::start(&cluster);
    assert_eq!(call!(plugin, identity.get_plugin_info(Empty {})).unwrap().name, "csi.pipevol");
    assert_eq!(call!(plugin, identity.probe(Empty {})).unwrap().ready, Some(true));
    assert_error(call!(plugin, node.node_get_info(Empty {})), Unimplemented, "");
    let with_parameters = |name: &str, parameters: &[(&str, &str)]| CreateVolumeRequest {
        parameters: parameters
            .iter()
            .map(|(key, value)| (key.to_string(), value.to_string()))
            .collect(),
        ..build_creation(name, MIB + 1)
    };
    let parameters = [
        ("replicas", "2"),
        ("io-timeout", "5s"),
        ("max-bandwidth", "1M"),
        ("label.tier", "gold"),
        ("csi.storage.k8s.io/pv/name", "x"),
    ];
    let volume = call_twice!(plugin, controller.create_volume(with_parameters("db", &parameters)))
        .volume
        .unwrap();
    assert_eq!(
        (volume.volume_id.as_str(), volume.capacity_bytes as u64),
        ("db", MIB + BLOCK_BYTES)
    );
    let info = block_on(cluster.client.get_volume("db")).unwrap();
    assert_eq!(
        (info.replica_count, info.io_timeout_ms, info.limits.max_bandwidth_bytes),
        (2, 5000, Some(MIB))
    );
    assert_eq!(info.labels["tier"], "gold");

    let text_names = ["ü/../$(x) \"a\"", &"n".repeat(128)];
    let ids = text_names.map(|name| {
        call_twice!(plugin, controller.create_volume(build_creation(name, 0)))
            .volume
            .unwrap()
            .volume_id
    });
    let derived = call!(plugin, controller.create_volume(build_creation(&ids[0], MIB)))
        .unwrap()
        .volume
        .unwrap();
    assert!(ids[0] != ids[1] && !ids.contains(&derived.volume_id));

    cluster.run_command("volume create manual --size 1M");
    let with_range = |required, limit| CreateVolumeRequest {
        capacity_range: build_range(required, limit),
        ..build_creation("new", 0)
    };
    let with_capability = |capabilities| CreateVolumeRequest {
        volume_capabilities: capabilities,
        ..build_creation("new", MIB)
    };
    let with_topologies = |requisite| CreateVolumeRequest {
        accessibility_requirements: Some(TopologyRequirement { requisite }),
        ..build_creation("new", MIB)
    };
    let other_cluster = Topology { segments: [(TOPOLOGY_KEY.into(), "other".into())].into() };
    for (request, code, text) in [
        (build_creation("", MIB), InvalidArgument, "name"),
        (with_capability(vec![]), InvalidArgument, "volume_capabilities"),
        (with_capability(vec![VolumeCapability::default()]), InvalidArgument, "access_type"),
        (
            with_capability(vec![build_capability("", Mode::MultiNodeMultiWriter)]),
            InvalidArgument,
            "MULTI_NODE",
        ),
        (
            with_capability(vec![build_capability("vfat", Mode::SingleNodeWriter)]),
            InvalidArgument,
            "vfat",
        ),
        (
            with_parameters("new", &[("replica", "2")]),
            InvalidArgument,
            "expected project, replicas",
        ),
        (with_parameters("new", &[("replicas", "0")]), InvalidArgument, "replica count"),
        (with_parameters("new", &[("image", "absent")]), NotFound, "absent"),
        (with_parameters("new", &[("replicas", "4")]), ResourceExhausted, ""),
        (with_topologies(vec![other_cluster.clone()]), ResourceExhausted, TOPOLOGY_KEY),
        (with_range(u64::MAX, 0), InvalidArgument, "negative"),
        (with_range(1 << 60, 0), OutOfRange, "at most"),
        (with_range(5000, 6000), OutOfRange, "multiple"),
        (build_copy("new", MIB, "absent"), NotFound, "absent"),
        (build_copy("new", MIB, "db@absent"), NotFound, "absent"),
        (
            CreateVolumeRequest {
                capacity_range: build_range(0, MIB),
                ..build_copy("new", 0, "db")
            },
            OutOfRange,
            "source",
        ),
        (build_creation("manual", MIB), AlreadyExists, "not created by this driver"),
        (build_creation("db", MIB), AlreadyExists, "other parameters"),
        (
            CreateVolumeRequest {
                capacity_range: build_range(2 * MIB, 0),
                ..with_parameters("db", &parameters)
            },
            AlreadyExists,
            "capacity_range",
        ),
    ] {
        assert_error(call!(plugin, controller.create_volume(request)), code, text);
    }
    assert_error(
        call!(plugin, controller.controller_get_volume(build_volume_request("new"))),
        NotFound,
        "new",
    );
    call!(
        plugin,
        controller.create_volume(with_topologies(
            [vec![other_cluster.clone()], volume.accessible_topology].concat()
        ))
    )
    .unwrap();

    let get_capacity =
        |request| call!(plugin, controller.get_capacity(request)).unwrap().available_capacity;
    let for_replicas = |count| CapacityRequest {
        parameters: with_parameters("", &[("replicas", count)]).parameters,
        ..Default::default()
    };
    assert!(
        get_capacity(for_replicas("1")) > 2 * get_capacity(CapacityRequest::default())
            && get_capacity(for_replicas("3")) > 0
    );
    assert_eq!(get_capacity(for_replicas("4")), 0);
    assert_eq!(
        get_capacity(CapacityRequest {
            accessible_topology: Some(other_cluster),
            ..Default::default()
        }),
        0
    );

    let validate = |volume: &str, volume_capabilities| {
        call!(
            plugin,
            controller.validate_volume_capabilities(ValidateRequest {
                volume_id: volume.into(),
                volume_capabilities,
                ..Default::default()
            })
        )
    };
    let [supported, unsupported] = [Mode::SingleNodeMultiWriter, Mode::MultiNodeReaderOnly]
        .map(|mode| vec![build_capability("block", mode)]);
    assert_eq!(
        validate("db", supported.clone()).unwrap().confirmed.unwrap().volume_capabilities,
        supported
    );
    assert_eq!(validate("db", unsupported).unwrap().confirmed, None);
    assert_error(validate("db", vec![]), InvalidArgument, "volume_capabilities");
    assert_error(validate("absent", supported), NotFound, "absent");

    let (mut names, mut request) =
        (Vec::new(), ListRequest { max_entries: 4, ..Default::default() });
    for expected_count in [4, 2] {
        let page = call!(plugin, controller.list_volumes(request.clone())).unwrap();
        assert_eq!(
            (page.entries.len(), page.next_token.is_empty()),
            (expected_count, expected_count < 4)
        );
        names.extend(page.entries.into_iter().map(|entry| entry.volume.unwrap().volume_id));
        request.starting_token = page.next_token;
    }
    request.starting_token = "invalid".into();
    assert_error(call!(plugin, controller.list_volumes(request)), Aborted, "starting_token");
    for name in names.iter().map(String::as_str).chain(["not a name"]) {
        call_twice!(plugin, controller.delete_volume(build_volume_request(name)));
    }
    assert_eq!(block_on(cluster.client.list_volumes()).unwrap(), []);
    assert_error(
        call!(plugin, controller.delete_volume(build_volume_request(""))),
        InvalidArgument,
        "volume_id",
    );
}

#[test]
fn snapshots_restores_and_clones_have_the_data_of_their_source() {
    let cluster = TestCluster::start();
    let plugin = Plugin::start(&cluster);
    plugin.create_published_volume("db", 2 * MIB);
    write_pattern(&get_uri(&cluster, "db"), 0..2 * MIB, Pattern(1));
    let snapshot =
        call_twice!(plugin, controller.create_snapshot(build_snapshot_creation("db", "old")))
            .snapshot
            .unwrap();
    assert_eq!(
        (snapshot.snapshot_id.as_str(), snapshot.size_bytes as u64, snapshot.ready_to_use),
        ("db@old", 2 * MIB, true)
    );
    write_pattern(&get_uri(&cluster, "db"), 0..2 * MIB, Pattern(2));
    for (name, source, pattern) in
        [("restored", "db@old", Pattern(1)), ("cloned", "db", Pattern(2))]
    {
        let request = CreateVolumeRequest {
            parameters: [("replicas".into(), "2".into())].into(),
            ..build_copy(name, 3 * MIB, source)
        };
        let volume = call_twice!(plugin, controller.create_volume(request)).volume.unwrap();
        assert_eq!(
            (volume.capacity_bytes as u64, volume.content_source),
            (3 * MIB, request.volume_content_source)
        );
        call!(
            plugin,
            controller.controller_publish_volume(build_publication(name, "controller-1"))
        )
        .unwrap();
        assert_pattern(&get_uri(&cluster, name), 0..2 * MIB, pattern);
        assert_pattern(&get_uri(&cluster, name), 2 * MIB..3 * MIB, Pattern::ZEROS);
        wait_until(
            || block_on(cluster.client.get_volume(name)).unwrap().replicas.len(),
            |count| *count == 2,
        );
    }
    assert_error(
        call!(plugin, controller.create_volume(build_copy("restored", MIB, "db"))),
        AlreadyExists,
        "another source",
    );
    for (volume, name, code) in [
        ("cloned", "old", AlreadyExists),
        ("absent", "new", NotFound),
        ("", "new", InvalidArgument),
        ("db", "", InvalidArgument),
    ] {
        assert_error(
            call!(plugin, controller.create_snapshot(build_snapshot_creation(volume, name))),
            code,
            "",
        );
    }

    for (volume, name) in [("db", "new"), ("cloned", "other")] {
        call!(plugin, controller.create_snapshot(build_snapshot_creation(volume, name))).unwrap();
    }
    let list_ids = |volume: &str, id: &str| {
        let mut request = ListSnapshotsRequest {
            max_entries: 1,
            source_volume_id: volume.into(),
            snapshot_id: id.into(),
            ..Default::default()
        };
        let mut ids = Vec::new();
        loop {
            let page = call!(plugin, controller.list_snapshots(request.clone())).unwrap();
            ids.extend(page.entries.into_iter().map(|entry| entry.snapshot.unwrap().snapshot_id));
            if page.next_token.is_empty() {
                return ids;
            }
            request.starting_token = page.next_token;
        }
    };
    assert_eq!(list_ids("", ""), ["cloned@other", "db@new", "db@old"]);
    assert_eq!(list_ids("db", ""), ["db@new", "db@old"]);
    assert_eq!(list_ids("", "db@old"), ["db@old"]);
    assert!(
        [list_ids("cloned", "db@old"), list_ids("absent", ""), list_ids("", "invalid")]
            .iter()
            .all(Vec::is_empty)
    );
    let request = ListSnapshotsRequest { starting_token: "invalid".into(), ..Default::default() };
    assert_error(call!(plugin, controller.list_snapshots(request)), Aborted, "starting_token");

    let build_deletion = |id: &str| DeleteSnapshotRequest { snapshot_id: id.into() };
    cluster.run_command("snapshot attach db@old");
    assert_error(
        call!(plugin, controller.delete_snapshot(build_deletion("db@old"))),
        FailedPrecondition,
        "attached",
    );
    assert_error(
        call!(plugin, controller.delete_snapshot(build_deletion(""))),
        InvalidArgument,
        "snapshot_id",
    );
    cluster.run_command("snapshot detach db@old");
    call!(plugin, controller.controller_unpublish_volume(build_unpublication("db", ""))).unwrap();
    assert_error(
        call!(plugin, controller.delete_volume(build_volume_request("db"))),
        FailedPrecondition,
        "has snapshots",
    );
    for id in ["db@old", "db@new", "absent@old", "invalid"] {
        call_twice!(plugin, controller.delete_snapshot(build_deletion(id)));
    }
    call_twice!(plugin, controller.delete_volume(build_volume_request("db")));
    assert_pattern(&get_uri(&cluster, "restored"), 0..2 * MIB, Pattern(1));
}

#[test]
fn volume_is_published_on_one_node_and_a_dead_one_is_fenced() {
    let cluster = TestCluster::start_with_options("controller_count = 2");
    let plugin = Plugin::start(&cluster);
    plugin.create_published_volume("db", MIB);
    let publish = |volume, node| {
        call!(plugin, controller.controller_publish_volume(build_publication(volume, node)))
    };
    let get_status = || {
        call!(plugin, controller.controller_get_volume(build_volume_request("db")))
            .unwrap()
            .status
            .unwrap()
    };
    let old_uri = get_uri(&cluster, "db");
    write_pattern(&old_uri, 0..MIB, Pattern(1));
    publish("db", "controller-1").unwrap();
    cluster.run_command("volume create guest --size 1M");
    cluster.run_command("volume attach guest --node controller-1 --frontend vhost-user-blk");
    for (volume, node, code, text) in [
        ("db", "controller-2", FailedPrecondition, "controller-1"),
        ("db", "absent", NotFound, "absent"),
        ("db", "replica-1", NotFound, "replica-1"),
        ("absent", "controller-1", NotFound, "absent"),
        ("guest", "controller-1", AlreadyExists, "Unix socket"),
        ("db", "", InvalidArgument, "node_id"),
    ] {
        assert_error(publish(volume, node), code, text);
    }
    assert_error(
        call!(plugin, controller.delete_volume(build_volume_request("db"))),
        FailedPrecondition,
        "attached",
    );
    for (volume, node) in [("db", "controller-2"), ("db", "absent"), ("absent", "controller-1")] {
        call_twice!(
            plugin,
            controller.controller_unpublish_volume(build_unpublication(volume, node))
        );
    }
    assert_eq!(get_status().published_node_ids, ["controller-1"]);

    for size_bytes in [2 * MIB, MIB] {
        assert_eq!(
            call_twice!(
                plugin,
                controller.controller_expand_volume(build_expansion("db", size_bytes))
            )
            .capacity_bytes as u64,
            2 * MIB
        );
    }
    for (request, code) in [
        (build_expansion("absent", MIB), NotFound),
        (build_expansion("db", 1 << 60), OutOfRange),
        (
            ControllerExpandRequest { capacity_range: None, ..build_expansion("db", 0) },
            InvalidArgument,
        ),
        (
            ControllerExpandRequest {
                volume_capability: Some(build_capability("", Mode::MultiNodeMultiWriter)),
                ..build_expansion("db", MIB)
            },
            InvalidArgument,
        ),
    ] {
        assert_error(call!(plugin, controller.controller_expand_volume(request)), code, "");
    }

    // The paused node keeps its client, and learns of the unpublication only after the takeover.
    cluster.pause_and_wait("controller-1");
    let unpublish = || {
        call!(
            plugin,
            controller.controller_unpublish_volume(build_unpublication("db", "controller-1"))
        )
    };
    std::thread::scope(|scope| {
        let first_call = scope.spawn(unpublish);
        wait_until(get_status, |status| status.published_node_ids.is_empty());
        assert_error(unpublish(), Aborted, "still running");
        first_call.join().unwrap().unwrap();
    });
    publish("db", "controller-2").unwrap();
    write_pattern(&get_uri(&cluster, "db"), MIB..2 * MIB, Pattern(2));
    cluster.resume_node("controller-1").unwrap();
    assert!(try_write_pattern(&old_uri, 0..MIB, Pattern(3)).is_err());
    assert_pattern(&get_uri(&cluster, "db"), 0..MIB, Pattern(1));
    assert!(
        !wait_until(get_status, |status| status
            .volume_condition
            .as_ref()
            .is_some_and(|condition| !condition.abnormal))
        .published_node_ids
        .is_empty()
    );
    cluster.kill_node("replica-1").unwrap();
    wait_until(get_status, |status| {
        status
            .volume_condition
            .as_ref()
            .is_some_and(|condition| condition.abnormal && condition.message.contains("replica-1"))
    });
}

#[test]
fn unpublication_acknowledges_unflushed_writes_but_no_salvage() {
    let cluster = TestCluster::start_with_options("controller_count = 2");
    let plugin = Plugin::start(&cluster);
    plugin.create_published_volume("db", MIB);
    let move_volume = |source, target| {
        call_twice!(
            plugin,
            controller.controller_unpublish_volume(build_unpublication("db", source))
        );
        call!(plugin, controller.controller_publish_volume(build_publication("db", target)))
    };
    write_pattern(&get_uri(&cluster, "db"), 0..MIB, Pattern(1));
    cluster.kill_nodes(&["controller-1", "replica-1", "replica-2", "replica-3"]).unwrap();
    cluster.delete_witnesses();
    cluster.start_nodes(&REPLICAS).unwrap();
    move_volume("controller-1", "controller-2").unwrap();
    assert_contains(cluster.run_command("events"), "an orchestrator has released volume db");

    let volume = cluster.get_attached_volume("db", get_uri(&cluster, "db"));
    assert_pattern(&volume.uri, 0..MIB, Pattern(1));
    cluster.start_stopped_nodes();
    cluster.kill_nodes(&REPLICAS[1..]).unwrap();
    write_pattern(&volume.uri, 0..MIB, Pattern(2));
    cluster.kill_node(REPLICAS[0]).unwrap();
    cluster.start_nodes(&REPLICAS[1..]).unwrap();
    volume.wait_for_reason("salvage");
    cluster.run_command("volume salvage db --yes");
    assert_error(
        move_volume("controller-2", "controller-1"),
        FailedPrecondition,
        "`pipevol volume detach db`",
    );
    cluster.run_command("volume detach db");
    move_volume("controller-2", "controller-1").unwrap();
}

#[test]
fn plugin_credential_lists_only_the_attachments_of_its_node_until_that_is_removed() {
    let cluster = TestCluster::start_with_options("controller_count = 2");
    for (volume, node) in [("own", "controller-1"), ("other", "controller-2")] {
        cluster.run_command(&format!("volume create {volume} --size 1M"));
        cluster.run_command(&format!("volume attach {volume} --node {node}"));
    }
    cluster.run_command("node plugin-config controller-1 --output csi.toml");
    cluster
        .build_command("node plugin-config controller-2 --output csi.toml")
        .expect_failure("already exists");
    cluster
        .build_command("node plugin-config replica-1 --output new.toml")
        .expect_failure("not a controller");
    cluster
        .build_command("csi --endpoint unix://x.sock --node controller-2 --config csi.toml")
        .expect_failure("is for node controller-1");
    let path = cluster.get_directory().join("csi.toml");
    let plugin = Plugin::start_with_config(&cluster, &path, |_| {});
    assert_eq!(call!(plugin, node.node_get_info(Empty {})).unwrap().node_id, "controller-1");
    assert_error(
        call!(plugin, controller.delete_volume(build_volume_request("other"))),
        Unimplemented,
        "",
    );
    assert_error(call!(plugin, identity.probe(Empty {})), FailedPrecondition, "mapper");

    let config: ClientConfig = load_config(&path).unwrap();
    let managers = config.managers.iter().map(|url| url.replace("http:", "https:")).collect();
    let clients = [config.clone(), ClientConfig { managers, ..config }]
        .map(|config| Client::new(&config).unwrap());
    for client in &clients {
        let volumes = block_on(client.list_node_attachments("controller-1")).unwrap().volumes;
        assert_eq!(Vec::from_iter(volumes.iter().map(|volume| &volume.name)), ["own"]);
        for result in [
            block_on(client.list_node_attachments("controller-2")).map(drop),
            block_on(client.get_volume("own")).map(drop),
            block_on(client.attach_volume("other", &Default::default())).map(drop),
            block_on(client.detach_volume("own")),
            block_on(client.create_plugin_credential("controller-1")).map(drop),
        ] {
            assert_eq!(result.unwrap_err().code, ErrorCode::PermissionDenied);
        }
    }
    cluster.run_command("volume detach own");
    cluster.stop_node("controller-1").unwrap();
    cluster.run_command("node remove controller-1 --yes");
    for client in &clients {
        assert_eq!(
            block_on(client.list_node_attachments("controller-1")).unwrap_err().code,
            ErrorCode::Unauthenticated
        );
    }
}

#[test]
fn storage_class_creates_volumes_within_the_quota_of_its_project() {
    let cluster = TestCluster::start();
    let plugin = Plugin::start(&cluster);
    cluster.run_command("project create acme --max-volumes 2");
    cluster.run_command("volume create manual --size 1M --project acme");
    let create = |name| {
        let parameters = [("project".into(), "acme".into())].into();
        call!(
            plugin,
            controller
                .create_volume(CreateVolumeRequest { parameters, ..build_creation(name, MIB) })
        )
    };
    assert_eq!([(); 2].map(|()| create("db").unwrap().volume.unwrap().volume_id), ["acme:db"; 2]);
    assert_error(create("log"), ResourceExhausted, "--max-volumes");
    call_twice!(plugin, controller.create_snapshot(build_snapshot_creation("acme:db", "old")));
    call_twice!(
        plugin,
        controller.controller_publish_volume(build_publication("acme:db", "controller-1"))
    );
    call!(plugin, controller.delete_volume(build_volume_request("manual"))).unwrap();
    cluster.run_command("volume show manual");
}
