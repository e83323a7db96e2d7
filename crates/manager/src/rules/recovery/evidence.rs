//! The latest evidence from each node in this term. It outlasts the node's session.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_api::{Evidence, EvidenceKind, MAX_MARKER_COUNT, RecordKey};
use pipevol_protocol::{DiskId, Membership, RecordStamp, RecordVersion, VolumeId};

use crate::rules::cluster::Cluster;
use crate::rules::records::VolumeRecord;
use crate::rules::validation::{MAX_COUNTER, is_plausible_stamp};
use crate::rules::volumes::Volumes;

/// Bounds the memory that one node's report can take.
const MAX_DESCRIPTION_BYTES_PER_NODE: usize = 64 << 20;
/// Twice what one report may have.
const MAX_CLAIM_COUNT: usize = 1 << 18;

pub struct ReportedEvidence {
    /// From the node's stores and running controllers.
    pub current: Vec<Evidence>,
    /// `current` has only the entries that have changed.
    pub is_partial: bool,
    /// Absent if they have not changed.
    pub markers: Option<Vec<Evidence>>,
}

/// Evidence whose copy, if it has one, is from a manager.
pub(super) struct Claim {
    pub node: String,
    pub evidence: Evidence,
    /// Decoded from the copy. Its membership is the default.
    pub description: Option<Box<VolumeRecord>>,
    /// The node has sent a copy that failed validation, and is not asked again.
    has_invalid_copy: bool,
}

impl Claim {
    fn new(
        key: &RecordKey,
        node: &str,
        mut evidence: Evidence,
        record: Option<&VolumeRecord>,
    ) -> Option<Self> {
        let description = evidence
            .copy
            .as_ref()
            .and_then(|copy| {
                VolumeRecord::decode_description(key, evidence.volume, &copy.description)
            })
            .map(Box::new);
        let invalid_copy = evidence.copy.take_if(|copy| {
            copy.get_version() != evidence.version
                || (description.is_none() && copy.description != Default::default())
                || copy.membership.tag
                    != key.compute_membership_tag(evidence.volume, &copy.membership)
        });
        let claim = Self {
            node: node.into(),
            evidence,
            description,
            has_invalid_copy: invalid_copy.is_some(),
        };
        let is_plausible = claim.iter_stamps().all(|stamp| is_plausible_stamp(stamp, record));
        (is_plausible && claim.evidence.version.description <= MAX_COUNTER).then_some(claim)
    }

    pub fn iter_stamps(&self) -> impl Iterator<Item = RecordStamp> + use<> {
        self.evidence.observed_stamp.into_iter().chain([self.evidence.version.stamp])
    }

    pub fn get_membership(&self) -> Option<&Membership> {
        Some(&self.evidence.copy.as_ref()?.membership)
    }

    pub fn get_store_disk(&self) -> Option<DiskId> {
        self.evidence.disk.filter(|_| self.evidence.kind == EvidenceKind::Store)
    }

    /// Whether the node has a copy of the record. An empty or damaged store has none.
    pub fn has_record_copy(&self) -> bool {
        self.evidence.kind != EvidenceKind::Deletion
            && self.evidence.version != RecordVersion::default()
    }

    /// Whether this is a store on `disk` that would show a later fence. An empty or unreadable one would not.
    pub fn is_readable_store(&self, disk: DiskId) -> bool {
        self.get_store_disk() == Some(disk) && self.has_record_copy()
    }

    fn is_from_duplicate(&self, cluster: &Cluster) -> bool {
        let is_foreign =
            |id| cluster.disks.get(&id).is_none_or(|disk| disk.record.node != self.node);
        let unused_disks = &cluster.nodes[&self.node].unused_disks;
        self.evidence.disk.is_some_and(|id| is_foreign(id) || unused_disks.contains(&id))
    }

    /// Whether current metadata could not have `record`, or could not lack it.
    pub fn contradicts(&self, record: Option<&VolumeRecord>) -> bool {
        let Evidence { kind, version, observed_stamp, .. } = self.evidence;
        let Some(record @ VolumeRecord { membership, .. }) = record else {
            return self.has_record_copy() && kind != EvidenceKind::Departure;
        };
        // The store of an unfinished clone has the fence of its source.
        let observed_stamp = observed_stamp.filter(|_| record.clone_source.is_none());
        version.is_unrecorded(membership, record.description_version)
            || observed_stamp.is_some_and(|stamp| !membership.supersedes(stamp))
            || (kind == EvidenceKind::Deletion && version.stamp >= membership.get_served_stamp())
    }

    /// Whether the node has sent a copy that is newer than `record`.
    pub fn proves_newer_record(&self, record: &VolumeRecord) -> bool {
        self.evidence.copy.is_some() && self.is_newer(record)
    }

    pub fn is_newer(&self, record: &VolumeRecord) -> bool {
        self.evidence.version.is_unrecorded(&record.membership, record.description_version)
    }

    /// Whether the node has a copy that is newer than `record`, and has not sent it.
    pub fn lacks_copy(&self, record: Option<&VolumeRecord>) -> bool {
        self.has_record_copy()
            && self.evidence.copy.is_none()
            && !self.has_invalid_copy
            && record.is_none_or(|record| self.is_newer(record))
    }

    fn is_repeated_by(&self, evidence: &Evidence) -> bool {
        let get_fields = |evidence: &Evidence| {
            (
                evidence.kind,
                evidence.version,
                evidence.observed_stamp,
                evidence.fenced_store_count,
                evidence.is_rolled_back,
                evidence.is_clean_stop,
            )
        };
        get_fields(&self.evidence) == get_fields(evidence)
            && (evidence.copy.is_none() || self.evidence.copy.is_some())
    }
}

type Claims = BTreeMap<(VolumeId, Option<DiskId>), Claim>;

#[derive(Default)]
struct NodeEvidence {
    /// From its stores and running controllers.
    current: Claims,
    markers: Claims,
    requested_copies: BTreeSet<VolumeId>,
}

impl NodeEvidence {
    fn iter_claims(&self, id: VolumeId) -> impl Iterator<Item = &Claim> {
        let range = (id, None)..=(id, Some(DiskId(u128::MAX)));
        self.current.range(range.clone()).chain(self.markers.range(range)).map(|(_, claim)| claim)
    }
}

#[derive(Default)]
pub(super) struct EvidenceTable {
    nodes: BTreeMap<String, NodeEvidence>,
    /// The nodes that have a claim about each volume.
    claimants: BTreeSet<(VolumeId, String)>,
}

impl EvidenceTable {
    /// Returns the volumes whose claims have changed.
    pub fn update_node(
        &mut self,
        key: &RecordKey,
        volumes: &Volumes,
        name: &str,
        ReportedEvidence { current, is_partial, markers }: ReportedEvidence,
    ) -> Vec<VolumeId> {
        let node = self.nodes.entry(name.into()).or_default();
        let mut changed_volumes =
            replace_claims(key, volumes, name, &mut node.current, current, is_partial);
        if let Some(markers) = markers {
            let claims = &mut node.markers;
            changed_volumes.extend(replace_claims(key, volumes, name, claims, markers, false));
        }
        for &id in &changed_volumes {
            if node.iter_claims(id).next().is_some() {
                self.claimants.insert((id, name.into()));
            } else {
                self.claimants.remove(&(id, name.into()));
                node.requested_copies.remove(&id);
            }
        }
        changed_volumes
    }

    /// Returns the volumes about which the node had claims.
    pub fn remove_node(&mut self, name: &str) -> Vec<VolumeId> {
        let volumes = Vec::from_iter(self.iter_volumes(name));
        self.nodes.remove(name);
        volumes.iter().for_each(|id| _ = self.claimants.remove(&(*id, name.into())));
        volumes
    }

    /// Omits the claims from a copy of another node's disk.
    pub fn iter_claims<'a>(
        &'a self,
        cluster: &'a Cluster,
        id: VolumeId,
    ) -> impl Iterator<Item = &'a Claim> {
        self.iter_all_claims(id).filter(move |claim| !claim.is_from_duplicate(cluster))
    }

    /// The claims of stores that [`Self::iter_claims`] omits.
    pub fn iter_duplicate_claims<'a>(
        &'a self,
        cluster: &'a Cluster,
        id: VolumeId,
    ) -> impl Iterator<Item = &'a Claim> {
        let stores = self.iter_all_claims(id).filter(|claim| claim.get_store_disk().is_some());
        stores.filter(move |claim| claim.is_from_duplicate(cluster))
    }

    fn iter_all_claims(&self, id: VolumeId) -> impl Iterator<Item = &Claim> {
        let claimants =
            self.claimants.range((id, String::new())..).take_while(move |(other, _)| *other == id);
        claimants.flat_map(move |(_, name)| self.nodes[name].iter_claims(id))
    }

    /// Whether `disk` of node `name` may have dropped the marker of a volume that has left it.
    pub fn may_have_dropped_markers(&self, name: &str, disk: DiskId) -> bool {
        let keys = self.nodes.get(name).into_iter().flat_map(|node| node.markers.keys());
        keys.filter(|key| key.1 == Some(disk)).count() >= MAX_MARKER_COUNT
    }

    pub fn iter_volumes(&self, name: &str) -> impl Iterator<Item = VolumeId> {
        self.iter_node_evidence(name).map(|evidence| evidence.volume)
    }

    pub fn iter_controlled_volumes(&self, name: &str) -> impl Iterator<Item = VolumeId> {
        let is_controlled = |evidence: &&Evidence| {
            matches!(evidence.kind, EvidenceKind::Assignment | EvidenceKind::Controller)
        };
        self.iter_node_evidence(name).filter(is_controlled).map(|evidence| evidence.volume)
    }

    pub fn list_requested_copies(&self, name: &str) -> BTreeSet<VolumeId> {
        self.nodes.get(name).map(|node| node.requested_copies.clone()).unwrap_or_default()
    }

    /// Asks exactly the nodes in `names` for their copies, and returns those whose request has changed.
    pub fn request_copies(&mut self, id: VolumeId, names: &BTreeSet<String>) -> Vec<String> {
        let claimants =
            self.claimants.range((id, String::new())..).take_while(|(other, _)| *other == id);
        let mut changed_nodes = Vec::from_iter(claimants.map(|(_, name)| name.clone()));
        changed_nodes.retain(|name| {
            let requests = &mut self.nodes.entry(name.clone()).or_default().requested_copies;
            if names.contains(name) { requests.insert(id) } else { requests.remove(&id) }
        });
        changed_nodes
    }

    fn iter_node_evidence(&self, name: &str) -> impl Iterator<Item = &Evidence> {
        let claims = self
            .nodes
            .get(name)
            .into_iter()
            .flat_map(|node| node.current.values().chain(node.markers.values()));
        claims.map(|claim| &claim.evidence)
    }
}

/// Returns the volumes whose claims have changed. With `is_partial`, only the claims that `entries` has are replaced.
fn replace_claims(
    record_key: &RecordKey,
    volumes: &Volumes,
    name: &str,
    claims: &mut Claims,
    mut entries: Vec<Evidence>,
    is_partial: bool,
) -> Vec<VolumeId> {
    if is_partial && entries.is_empty() {
        return Vec::new();
    }
    let copies = claims.values().filter_map(|claim| claim.evidence.copy.as_ref());
    let description_bytes: usize = copies.map(|copy| copy.description.json.len()).sum();
    let mut previous_claims = if is_partial {
        // Otherwise successive reports could add claims without a bound.
        entries.truncate(MAX_CLAIM_COUNT.saturating_sub(claims.len()));
        let keys = entries.iter().map(|evidence| (evidence.volume, evidence.disk));
        keys.filter_map(|key| claims.remove_entry(&key)).collect()
    } else {
        std::mem::take(claims)
    };
    let mut changed_volumes = Vec::new();
    for evidence in entries {
        let key @ (id, _) = (evidence.volume, evidence.disk);
        let claim = match previous_claims.remove(&key) {
            Some(claim) if claim.is_repeated_by(&evidence) => Some(claim),
            _ => {
                changed_volumes.push(id);
                let copy = evidence
                    .copy
                    .clone()
                    .filter(|_| description_bytes <= MAX_DESCRIPTION_BYTES_PER_NODE);
                Claim::new(
                    record_key,
                    name,
                    Evidence { copy, ..evidence },
                    volumes.get(&id).map(|volume| &volume.record),
                )
            }
        };
        let Some(claim) = claim else {
            tracing::debug!(node = name, volume = %id, "ignored invalid evidence");
            continue;
        };
        claims.insert(key, claim);
    }
    changed_volumes.extend(previous_claims.into_keys().map(|(id, _)| id));
    changed_volumes
}
