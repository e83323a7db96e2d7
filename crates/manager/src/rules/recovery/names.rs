//! Decides which of several volumes with one name keeps it.
//!
//! A name is reused only after its volume was deleted, so it belongs to the volume that was created last.
//! If the evidence does not show which that is, no volume keeps it.

use std::collections::BTreeMap;

use pipevol_api::MAX_NAME_LENGTH;
use pipevol_protocol::VolumeId;

use super::Recovery;
use crate::rules::cluster::Cluster;
use crate::rules::records::{CreationOrder, VolumeRecord};

/// The fields after the first decide between volumes that have no creation order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct NameRank {
    creation_order: CreationOrder,
    is_undeleted: bool,
    has_controller: bool,
}

/// The loss of its name by one volume.
pub struct Renaming {
    pub new_name: String,
    /// The volume is not in recovery mode.
    pub is_in_service: bool,
    /// See [`VolumeRecord::ambiguous_name`].
    ambiguous_name: Option<String>,
}

impl Renaming {
    /// The export of a deleted volume could take the address and the clients of its successor's.
    pub fn apply_to(&self, record: &mut VolumeRecord) {
        (record.name, record.ambiguous_name) = (self.new_name.clone(), self.ambiguous_name.clone());
        record.is_restoring = false;
        record.remove_exports();
    }
}

/// The volumes that lose one name.
pub(super) type Renamings = BTreeMap<VolumeId, Renaming>;

impl Recovery {
    /// Has an entry for the name of each volume in the plan.
    pub(super) fn resolve_names(
        &self,
        cluster: &Cluster,
        preferred_node: Option<&str>,
    ) -> BTreeMap<String, Renamings> {
        let mut ranks: BTreeMap<String, BTreeMap<VolumeId, NameRank>> = BTreeMap::new();
        for id in self.iter_volumes() {
            let assessment = self.assess_volume(cluster, id, preferred_node);
            let rank = NameRank {
                creation_order: assessment
                    .description
                    .map(|record| record.creation_order)
                    .unwrap_or_default(),
                is_undeleted: !assessment.is_deleted(),
                has_controller: assessment.has_controller(),
            };
            ranks.entry(assessment.get_name()).or_default().insert(id, rank);
        }
        for record in cluster.volumes.values().map(|volume| &volume.record) {
            for name in record.ambiguous_name.iter().chain([&record.name]) {
                let Some(ranks) = ranks.get_mut(name) else { continue };
                let creation_order = record.creation_order;
                ranks.entry(record.id).or_insert(NameRank {
                    creation_order,
                    is_undeleted: true,
                    has_controller: true,
                });
            }
        }
        ranks
            .iter()
            .map(|(name, ranks)| (name.clone(), self.list_renamings(cluster, name, ranks)))
            .collect()
    }

    fn list_renamings(
        &self,
        cluster: &Cluster,
        name: &str,
        ranks: &BTreeMap<VolumeId, NameRank>,
    ) -> Renamings {
        let highest = ranks.values().max();
        let is_ambiguous = ranks.values().filter(|rank| Some(*rank) == highest).count() > 1;
        let loses_name = |(id, rank): &(&VolumeId, &NameRank)| {
            (is_ambiguous || Some(*rank) != highest)
                && (cluster.volumes.find_record(**id))
                    .is_none_or(|record| record.name == name || record.is_restoring)
        };
        let build_renaming = |(id, _): (&VolumeId, &NameRank)| {
            let suffix = format!("-{id}");
            let new_name = format!("{name:.0$}{suffix}", MAX_NAME_LENGTH - suffix.len());
            let ambiguous_name = is_ambiguous.then(|| name.into());
            (*id, Renaming { new_name, is_in_service: !self.is_recovering(*id), ambiguous_name })
        };
        ranks.iter().filter(loses_name).map(build_renaming).collect()
    }
}
