//! An attach returns only the export that it was accepted for.

use crate::harness::*;

#[test]
fn waiting_attach_fails_when_a_forced_one_replaces_it() {
    let cluster = TestCluster::start_with_options("controller_count = 2");
    cluster.run_command("volume create db --size 1G");
    cluster.run_command("volume attach db --node controller-1");
    cluster.run_command("volume detach db");
    cluster.pause_and_wait("controller-1");
    let output = std::thread::scope(|scope| {
        let mut command =
            cluster.build_command("volume attach db --node controller-1 --single-connection");
        let first_attach = scope.spawn(move || command.output().unwrap());
        wait_until(
            || cluster.run_command("events"),
            |events| events.contains("single_connection=true"),
        );
        cluster.run_command("volume attach db --node controller-2 --force");
        first_attach.join().unwrap()
    });
    assert!(!output.status.success(), "{output:?}");
    assert_contains(String::from_utf8_lossy(&output.stderr), "a later request has replaced");
}
