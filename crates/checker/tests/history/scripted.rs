//! Short histories that show each check passing and failing.

use pipevol_checker::{Checker, OperationId, ReadAnomaly, Request, Value, Violation};
use pipevol_protocol::{Extent, Operation, OperationError, Output, SnapshotId, View, VolumeId};

use crate::{VOLUME, build_read_result};

const ZEROS: [u8; 4096] = [0; 4096];
const SNAPSHOT: SnapshotId = SnapshotId(1);

struct Write {
    id: OperationId,
    data: Vec<u8>,
}

#[derive(Default)]
struct History(Checker);

impl History {
    fn invoke(&mut self, request: Request) -> OperationId {
        self.0.invoke(VOLUME, View::Head, request).0
    }

    fn acknowledge(&mut self, id: OperationId) {
        self.0.complete(id, &Ok(Output::Done)).unwrap();
    }

    fn execute(&mut self, request: Request) {
        let id = self.invoke(request);
        self.acknowledge(id);
    }

    fn begin_write(&mut self, offset: u64, length: u64, is_durable: bool) -> Write {
        match self.0.invoke(VOLUME, View::Head, Request::Write { offset, length, is_durable }) {
            (id, Operation::Write { data, .. }) => Write { id, data: data.to_vec() },
            other => panic!("expected a write, got {other:?}"),
        }
    }

    fn write_block(&mut self, block: u64) -> Write {
        let write = self.begin_write(block * 4096, 4096, false);
        self.acknowledge(write.id);
        write
    }

    fn read_view(
        &mut self,
        (volume, view): (VolumeId, View),
        offset: u64,
        data: &[u8],
    ) -> Result<(), ReadAnomaly> {
        let request = Request::Read { offset, length: data.len() as u64 };
        let id = self.0.invoke(volume, view, request).0;
        self.0.complete(id, &build_read_result(data)).map_err(|violation| match violation {
            Violation::Read { read, block, anomaly, .. } => {
                assert_eq!((read, block), (id, offset / 4096));
                anomaly
            }
            other => panic!("expected a read violation, got {other}"),
        })
    }

    fn read_head(&mut self, offset: u64, data: &[u8]) -> Result<(), ReadAnomaly> {
        self.read_view((VOLUME, View::Head), offset, data)
    }

    fn read_snapshot(&mut self, offset: u64, data: &[u8]) -> Result<(), ReadAnomaly> {
        self.read_view((VOLUME, View::Snapshot(SNAPSHOT)), offset, data)
    }

    fn create_snapshot_during<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        let creation = self.0.begin_snapshot(VOLUME);
        let result = run(self);
        self.0.end_snapshot(VOLUME, creation, Some(SNAPSHOT));
        result
    }

    fn lose_power(&mut self) {
        self.0.begin_power_loss(VOLUME);
        self.0.end_power_loss(VOLUME);
    }
}

#[track_caller]
fn assert_stale(result: Result<(), ReadAnomaly>) {
    assert!(matches!(result, Err(ReadAnomaly::Stale { .. })), "got {result:?}");
}

#[test]
fn overwritten_data_is_stale() {
    let mut history = History::default();
    let [old, new] = [history.write_block(0), history.write_block(0)];
    let (value, expected) = (Value::Write(old.id), Value::Write(new.id));
    assert_eq!(history.read_head(0, &old.data), Err(ReadAnomaly::Stale { value, expected }));
    assert_stale(history.read_head(0, &ZEROS));
    history.read_head(0, &new.data).unwrap();
    history.execute(Request::Zero { offset: 0, length: 4096, is_durable: false });
    assert_stale(history.read_head(0, &new.data));
}

#[test]
fn exposed_write_cannot_roll_back_in_any_sector() {
    let mut history = History::default();
    let write = history.begin_write(0, 4096, false);
    history.read_head(0, &ZEROS).unwrap();
    history.read_head(0, &write.data[..512]).unwrap();
    assert_stale(history.read_head(512, &ZEROS[..512]));
}

#[test]
fn concurrent_writes_take_one_order() {
    let mut history = History::default();
    let writes = [(); 2].map(|()| history.begin_write(0, 4096, false));
    writes.iter().for_each(|write| history.acknowledge(write.id));
    history.read_head(0, &writes[0].data).unwrap();
    assert_stale(history.read_head(0, &writes[1].data));
}

#[test]
fn torn_corrupt_and_misdirected_blocks_are_violations() {
    let mut history = History::default();
    let [first, mut second] = [(); 2].map(|()| history.begin_write(0, 4096, false));
    for rest in [&second.data[512..], &ZEROS[512..]] {
        let result = history.read_head(0, &[&first.data[..512], rest].concat());
        assert!(matches!(result, Err(ReadAnomaly::Torn { .. })), "got {result:?}");
    }
    let expected = ReadAnomaly::Misdirected { value: Value::Write(first.id), written_offset: 0 };
    assert_eq!(history.read_head(4096, &first.data), Err(expected));
    second.data[1000] ^= 1;
    assert_eq!(history.read_head(0, &second.data), Err(ReadAnomaly::Corrupt { sector: 1 }));
}

#[test]
fn multi_block_write_is_atomic_only_per_block() {
    let mut history = History::default();
    let write = history.begin_write(0, 8192, false);
    history.read_head(0, &[&ZEROS, &write.data[4096..]].concat()).unwrap();
}

#[test]
fn merge_of_sub_block_writes_must_keep_both() {
    let mut history = History::default();
    let writes = [0, 512].map(|offset| history.begin_write(offset, 512, false));
    writes.iter().for_each(|write| history.acknowledge(write.id));
    assert_stale(history.read_head(0, &[&ZEROS[..512], &writes[1].data].concat()));
    history.read_head(0, &[&writes[0].data[..], &writes[1].data].concat()).unwrap();
}

#[test]
fn failed_write_may_take_effect_after_a_read_until_settled() {
    for is_settled in [false, true] {
        let mut history = History::default();
        let failed = history.begin_write(0, 4096, false);
        history.0.complete(failed.id, &Err(OperationError::TimedOut)).unwrap();
        if is_settled {
            history.0.settle_mutations(VOLUME);
        }
        history.read_head(0, &ZEROS).unwrap();
        assert_eq!(history.read_head(0, &failed.data).is_err(), is_settled);
    }
}

#[test]
fn failed_or_abandoned_write_replaces_only_writes_that_were_sent_before_its_end() {
    for (is_abandoned, is_sent_before) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut history = History::default();
        let old = history.begin_write(0, 8192, false);
        let concurrent = is_sent_before.then(|| history.begin_write(0, 512, false));
        match is_abandoned {
            true => history.0.abandon(old.id),
            false => history.0.complete(old.id, &Err(OperationError::TimedOut)).unwrap(),
        }
        let new = concurrent.unwrap_or_else(|| history.begin_write(0, 512, false));
        history.acknowledge(new.id);
        assert_eq!(history.read_head(0, &old.data[..512]).is_ok(), is_sent_before);
        history.read_head(512, &old.data[512..]).unwrap();
    }
}

#[test]
fn each_request_needs_exactly_one_well_formed_reply() {
    let mut history = History::default();
    let request = Request::Read { offset: 0, length: 4096 };
    let id = history.invoke(request);
    let missing = Violation::MissingReply { id, request, count: 1 };
    assert_eq!(history.0.check_all_answered(), Err(missing));
    let short = build_read_result(&ZEROS[..512]);
    assert_eq!(history.0.complete(id, &short), Err(Violation::MalformedReply { id, request }));
    assert_eq!(history.0.complete(id, &short), Err(Violation::UnexpectedReply(id)));
    history.0.check_all_answered().unwrap();
}

#[test]
fn power_loss_keeps_writes_acknowledged_before_the_flush() {
    let mut history = History::default();
    let [old, flushed] = [history.write_block(0), history.write_block(0)];
    let flush = history.invoke(Request::Flush);
    let unflushed = history.write_block(0);
    history.acknowledge(flush);
    history.0.begin_power_loss(VOLUME);
    let lost = ReadAnomaly::DurableWriteLost { value: Value::Write(old.id), durable: flushed.id };
    assert_eq!(history.read_head(0, &old.data), Err(lost));
    history.0.end_power_loss(VOLUME);
    assert_stale(history.read_head(0, &old.data));
    history.read_head(0, &flushed.data).unwrap();
    assert_stale(history.read_head(0, &unflushed.data));
}

#[test]
fn force_unit_access_covers_only_its_own_write() {
    let mut history = History::default();
    history.write_block(1);
    let forced = history.begin_write(0, 4096, true);
    history.acknowledge(forced.id);
    history.lose_power();
    history.execute(Request::Flush);
    history.read_head(4096, &ZEROS).unwrap();
    assert_stale(history.read_head(0, &ZEROS));
}

#[test]
fn snapshot_has_earlier_writes_only_and_never_changes() {
    let mut history = History::default();
    let before = history.write_block(0);
    let during = history.create_snapshot_during(|history| history.write_block(0));
    for block in [0, 1] {
        let after = history.write_block(block);
        assert_stale(history.read_snapshot(block * 4096, &after.data));
    }
    assert_stale(history.read_snapshot(0, &ZEROS));
    history.read_snapshot(0, &before.data).unwrap();
    let result = history.read_snapshot(0, &during.data);
    assert!(matches!(result, Err(ReadAnomaly::SnapshotChanged { .. })), "got {result:?}");
}

#[test]
fn snapshot_is_one_cut_across_blocks() {
    let mut history = History::default();
    let [_, second] =
        history.create_snapshot_during(|history| [0, 1].map(|block| history.write_block(block)));
    history.read_snapshot(4096, &second.data).unwrap();
    let expected = ReadAnomaly::InconsistentSnapshot { value: Value::Zero, other_block: 1 };
    assert_eq!(history.read_snapshot(0, &ZEROS), Err(expected));
}

#[test]
fn clone_and_revert_start_from_the_snapshot() {
    let mut history = History::default();
    let before = history.write_block(0);
    history.create_snapshot_during(|_| ());
    let after = history.write_block(0);
    history.0.record_clone(VOLUME, SNAPSHOT, VolumeId(2));
    history.0.record_revert(VOLUME, SNAPSHOT);
    for volume in [VOLUME, VolumeId(2)] {
        assert_stale(history.read_view((volume, View::Head), 0, &after.data));
        assert_stale(history.read_view((volume, View::Head), 0, &ZEROS));
        history.read_view((volume, View::Head), 0, &before.data).unwrap();
    }
}

#[test]
fn block_status_must_not_report_data_as_a_hole() {
    let mut history = History::default();
    history.write_block(1);
    for (length, is_valid) in [(4096, true), (8192, false)] {
        let id = history.invoke(Request::BlockStatus { offset: 0, length: 8192 });
        let extents = Output::Extents(vec![Extent { length, is_allocated: false }]);
        assert_eq!(history.0.complete(id, &Ok(extents)).is_ok(), is_valid);
    }
}
