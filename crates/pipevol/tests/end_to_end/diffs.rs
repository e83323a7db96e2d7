//! Snapshot diffs through the command, the API and real NBD clients.

use pipevol::block_on;
use pipevol_api::{DiffQuery, ErrorCode, MAX_DIFF_RANGE_COUNT};
use pipevol_bench::{Command, CommandKind};
use pipevol_protocol::{MAX_VOLUME_BYTES, VolumeState};
use serde_json::{Value, json};

use crate::harness::*;

const CONTEXT: &str = "qemu:dirty-bitmap:old";

fn list_ranges(extents: &Value, offset_key: &str, is_dirty: fn(&Value) -> bool) -> Vec<[u64; 2]> {
    let dirty = extents.as_array().unwrap().iter().filter(|extent| is_dirty(extent));
    dirty.map(|extent| [offset_key, "length"].map(|key| extent[key].as_u64().unwrap())).collect()
}

#[test]
fn command_nbdinfo_and_qemu_list_the_same_changes() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, 0..4 * MIB, Pattern(1));
    cluster.run_command("snapshot create db@old");
    cluster.run_command("volume resize db --size 4T");
    let last = MAX_VOLUME_BYTES - BLOCK_BYTES;
    let commands = ["write 5000 1", "write 1020k 8k", "discard 3M 2M", &format!("write {last} 4k")];
    build_qemu_io_command(&volume.uri, &commands).expect_success();
    cluster.run_command("snapshot create db@new");
    write_pattern(&volume.uri, 0..4 * MIB, Pattern(2));

    let expected = [[4096, 4096], [1020 << 10, 8192], [3 * MIB, MIB], [last, 4096]];
    let ranges = expected.map(
        |[offset, length]| json!({ "offset": offset, "length": length, "is_zero": length == MIB }),
    );
    let diff = cluster.build_command("snapshot diff db@old db@new").expect_json();
    assert_eq!(diff, json!({ "changed_bytes": MIB + 16384, "ranges": ranges }));
    let empty = cluster.build_command("snapshot diff db@new db@new").expect_json();
    assert_eq!(empty, json!({ "changed_bytes": 0, "ranges": [] }));
    assert_contains(cluster.run_command("snapshot diff db@old db@new"), "changed, in 4 ranges");

    let uri = cluster.run_command("snapshot attach db@new");
    let info = build_command("nbdinfo", &format!("--no-content {uri}")).expect_json();
    assert_eq!(info["exports"][0]["contexts"], json!(["base:allocation", CONTEXT]));
    let map = build_command("nbdinfo", &format!("--map={CONTEXT} {uri}")).expect_json();
    assert_eq!(list_ranges(&map, "offset", |extent| extent["type"] == 1), expected);
    let socket = uri.split_once("socket=").unwrap().1;
    let options =
        format!("driver=nbd,server.type=unix,server.path={socket},x-dirty-bitmap={CONTEXT}");
    let map = build_command("qemu-img", &format!("map --output=json --image-opts {options}"))
        .expect_success();
    let map = serde_json::from_str(&map).unwrap();
    assert_eq!(list_ranges(&map, "start", |extent| extent["data"] == false), expected);

    for (arguments, cause) in [
        ("db@old other@new", "belong to different volumes"),
        ("db@absent db@new", "snapshot \"absent\" of volume db does not exist"),
    ] {
        cluster.build_command(&format!("snapshot diff {arguments}")).expect_failure(cause);
    }
    cluster.run_command("snapshot delete db@old --yes");
    let list_contexts =
        || build_command("nbdinfo", &format!("--no-content {uri}")).expect_success();
    wait_until(list_contexts, |text| !text.contains(CONTEXT));
}

#[test]
fn pages_continue_after_failures_and_refuse_a_replaced_snapshot() {
    const RANGE_COUNT: u64 = MAX_DIFF_RANGE_COUNT as u64 + 100;
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    cluster.run_command("snapshot create db@old");
    let mut client = PipelinedClient(pipevol_bench::connect(&volume.uri).unwrap());
    for index in 0..RANGE_COUNT + 256 {
        if index < RANGE_COUNT {
            let write = Command::new(CommandKind::Write, 2 * index * BLOCK_BYTES, 4096);
            client.0.submit_command(write, ()).fill(1);
        }
        assert!(index < 256 || client.wait_for_completion());
    }
    cluster.run_command("snapshot create db@new");
    let get_page = |after: &Option<String>| {
        let query = DiffQuery { base: "old".into(), after: after.clone() };
        block_on(cluster.client.get_diff_page("db", "new", &query))
    };
    let first = get_page(&None).unwrap();
    for node in ["replica-1", "controller-1", "manager-1"] {
        cluster.kill_node(node).unwrap();
    }
    cluster.start_stopped_nodes();
    volume.wait_for_state(VolumeState::Healthy);
    let (mut ranges, mut next) = (first.ranges, first.next.clone());
    while next.is_some() {
        let page = get_page(&next).unwrap();
        assert!(page.ranges.len() <= MAX_DIFF_RANGE_COUNT);
        ranges.extend(page.ranges);
        next = page.next;
    }
    let expected = (0..RANGE_COUNT).map(|index| (2 * index * BLOCK_BYTES, BLOCK_BYTES));
    assert!(ranges.iter().map(|range| (range.offset, range.length)).eq(expected));

    assert_eq!(get_page(&Some("1-0".into())).unwrap_err().code, ErrorCode::InvalidArgument);
    cluster.run_command("snapshot delete db@new --yes");
    cluster.run_command("snapshot create db@new");
    assert_contains(get_page(&first.next).unwrap_err().message, "replaced after the first page");
}

#[test]
fn nodes_of_the_previous_release_give_a_clear_error() {
    let release = Release::build(PREVIOUS_RELEASE_COMMIT);
    let cluster = release.start_cluster("");
    for command in
        ["volume create db --size 1G", "snapshot create db@old", "snapshot create db@new"]
    {
        release.run_command(&cluster, command);
    }
    let upgrade_and_compare = |node| {
        cluster.stop_node(node).unwrap();
        cluster.start_nodes(&[node]).unwrap();
        cluster.wait_for_registration().unwrap();
        let get_state = || block_on(cluster.client.get_volume("db")).unwrap().state;
        wait_until(get_state, |state| *state == VolumeState::Healthy);
        cluster.build_command("snapshot diff db@old db@new")
    };
    upgrade_and_compare("manager-1").expect_failure("node controller-1 runs release 0.5.0");
    upgrade_and_compare("controller-1").expect_failure("every healthy replica runs release 0.5.0");
    let mut command = upgrade_and_compare("replica-2");
    wait_until(|| command.output().unwrap(), |output| output.status.success());
}
