//! A verification names what it could not read.

use crate::support::*;

#[test]
fn verification_names_a_member_that_it_could_not_read() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.cluster.pause_node(REPLICAS[1]);
    for expected in [vec![REPLICAS[1].to_string()], Vec::new()] {
        let report =
            simulation.execute_admin_request(AdminRequest::Verify(VOLUME))?.unwrap().unwrap();
        assert_eq!((report.replica_count, report.unread_nodes), (2, expected));
        simulation.wait_for_members(&[REPLICAS[0], REPLICAS[2]])?;
    }
    Ok(())
}
