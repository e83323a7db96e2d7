mod random;
mod scripted;

use pipevol_protocol::{OperationResult, Output, VolumeId};

const VOLUME: VolumeId = VolumeId(1);

fn build_read_result(data: &[u8]) -> OperationResult {
    Ok(Output::Data([data.to_vec().into()].into()))
}
