//! Trims that start or end within a block.

use pipevol_checker::Request;
use pipevol_protocol::OperationError;

use crate::support::*;

#[test]
fn unaligned_trim_succeeds_while_writes_lack_space() -> CheckResult {
    let mut simulation = start_single_copy(ClusterConfig::default())?;
    simulation.cluster.set_errors_forbidden(false);
    let mut expected = write_durable_block(&mut simulation)?;
    simulation.cluster.limit_free_space(REPLICAS[0], Some(50 << 20));
    simulation.run_for(2 * SECOND)?;
    assert_eq!(simulation.execute_request(build_write(99))?, Err(OperationError::NoSpace));
    let trim = Request::Zero { offset: 3584, length: 8 * BLOCK_BYTES, is_durable: true };
    simulation.execute_request(trim)?.expect("the trim succeeds");
    expected[3584..].fill(0);
    assert_eq!(simulation.read_block(0)?, expected);
    simulation.check_recovery()
}
