//! The requests for the largest volume, and for a long chain.

use pipevol_protocol::BLOCK_LIMIT;

use super::*;

#[test]
fn largest_volume_shares_every_unchanged_region() {
    run_simulation(async {
        let fixture = Fixture::new(0, None, Layout::DEFAULT, BLOCK_LIMIT);
        fixture.volume.write_blocks((0..BLOCK_LIMIT).step_by(BLOCK_LIMIT as usize / 7));
        let (first, ..) = fixture.create_backup().await;
        fixture.volume.write_blocks([1, BLOCK_LIMIT - 2]);
        let (second, expected, _) = fixture.create_backup().await;
        assert_eq!(fixture.store.list_objects("index").len(), 8 + 2);
        assert_eq!(fixture.delete_and_collect(first).await.deleted_object_count, 2);
        assert_eq!(fixture.restore_backup(second).await, Ok(expected));
    });
}

#[test]
fn deletion_in_a_chain_of_1000_reads_only_the_indexes_of_its_roots() {
    run_simulation(async {
        let (fixture, mut backups) = (Fixture::new(0, None, TINY_LAYOUT, 32), Vec::new());
        for number in 0..1000 {
            fixture.volume.write_blocks([number % 32]);
            backups.push(fixture.create_backup().await);
            fixture
                .volume
                .list_snapshots()
                .iter()
                .rev()
                .skip(1)
                .for_each(|id| fixture.volume.delete_snapshot(*id));
        }
        fixture.store.get_behavior().request_counts.clear();
        fixture.delete_and_collect(backups[500].0).await;
        assert_eq!(fixture.store.get_behavior().request_counts["get index"], 2);
        assert_eq!(fixture.restore_backup(backups[501].0).await.as_ref(), Ok(&backups[501].1));

        let (mut listed, mut after) = (Vec::new(), None);
        while let page @ [.., last] =
            &fixture.repository.list_backups(after, 400).await.unwrap()[..]
        {
            after = Some(last.id);
            listed.extend(page.iter().map(|backup| backup.id));
        }
        backups.remove(500);
        backups.sort_by_key(|backup| backup.0);
        assert!(listed.iter().eq(backups.iter().map(|backup| &backup.0)));
    });
}
