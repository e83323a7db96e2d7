//! Compares the scans that several replicas made at the same point of the sequence.

use std::collections::BTreeMap;

use pipevol_protocol::{Catalog, Content, ScanEntry, VersionKey};
use smallvec::SmallVec;

/// The content that the target must be given for each key. `None` removes the version.
pub(super) type Differences = BTreeMap<VersionKey, Option<Content>>;

type Row = SmallVec<[Option<ScanEntry>; 3]>;

/// Joins sorted scans by key. Each row has one column for each scan.
fn join_scans(scans: &[Vec<ScanEntry>]) -> impl Iterator<Item = (VersionKey, Row)> {
    let mut cursors: Vec<_> = scans.iter().map(|scan| scan.iter().copied().peekable()).collect();
    std::iter::from_fn(move || {
        let key = cursors.iter_mut().filter_map(|cursor| Some(cursor.peek()?.key)).min()?;
        let row = cursors.iter_mut().map(|cursor| cursor.next_if(|entry| entry.key == key));
        Some((key, row.collect()))
    })
}

/// The changes that make the second of `scans` equal to the first.
pub(super) fn find_differences(scans: &[Vec<ScanEntry>], catalog: &Catalog) -> Differences {
    let has_ancestor = |key: VersionKey| {
        let older = &scans[0][..scans[0].partition_point(|entry| entry.key < key)];
        let mut versions = older.iter().rev().take_while(|entry| entry.key.block == key.block);
        versions.any(|entry| catalog.is_ancestor(entry.key.generation, key.generation))
    };
    let get_content = |entry: Option<ScanEntry>| entry.map(|entry| entry.content);
    join_scans(scans)
        .filter(|(_, row)| get_content(row[0]) != get_content(row[1]))
        .map(|(key, row)| match get_content(row[0]) {
            // Removing the version could expose an older one that is not collected yet.
            None if !has_ancestor(key) => (key, Some(Content::Zero)),
            content => (key, content),
        })
        .collect()
}

/// The result of comparing members, which should be identical.
#[derive(Default)]
pub(super) struct Damage {
    pub version_count: u64,
    pub mismatches: Vec<VersionKey>,
    /// The indexes of a source scan and a target scan, and what the source can repair there.
    pub repair_pair: Option<(usize, usize)>,
    pub repairs: Differences,
}

pub(super) fn find_damage(scans: &[Vec<ScanEntry>]) -> Damage {
    let mut damage = Damage::default();
    for (key, row) in join_scans(scans) {
        damage.version_count += 1;
        if row.iter().all(|entry| *entry == row[0] && entry.is_some_and(|entry| !entry.is_corrupt))
        {
            continue;
        }
        damage.mismatches.push(key);
        let find_repair = |(source, target): (usize, usize)| {
            let (source, target) = (row[source]?, row[target]?);
            let is_intact = matches!(source.content, Content::Data(_)) && !source.is_corrupt;
            let is_damaged = target.content == Content::Lost
                || (target.is_corrupt && target.content == source.content);
            (is_intact && is_damaged).then_some(source.content)
        };
        let mut pairs =
            (0..row.len()).flat_map(|source| (0..row.len()).map(move |target| (source, target)));
        damage.repair_pair =
            damage.repair_pair.or_else(|| pairs.find(|pair| find_repair(*pair).is_some()));
        if let Some(content) = damage.repair_pair.and_then(find_repair) {
            damage.repairs.insert(key, Some(content));
        }
    }
    damage
}
