//! How managers and controllers count the copies of a volume: one for each failure domain.

use serde::{Deserialize, Serialize};

use crate::{Checksum, DiskId, VolumeSpec};

/// Hashes of a disk's labels. A refused placement compares them for every disk of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainHashes {
    host: Checksum,
    rack: Option<Checksum>,
}

impl DomainHashes {
    pub fn new(host: &str, rack: Option<&str>) -> Self {
        let hash_label = |label: &str| Checksum::compute(label.as_bytes());
        Self { host: hash_label(host), rack: rack.map(hash_label) }
    }

    /// For a volume whose failure domain is the host.
    #[must_use]
    pub fn without_rack(self) -> Self {
        Self { rack: None, ..self }
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.host == other.host || (self.rack.is_some() && self.rack == other.rack)
    }
}

/// The number of `domains` that overlap no earlier one.
pub fn count_failure_domains(domains: impl Iterator<Item = DomainHashes> + Clone) -> usize {
    let is_first = |(index, domain): &(usize, DomainHashes)| {
        !domains.clone().take(*index).any(|earlier| earlier.overlaps(*domain))
    };
    domains.clone().enumerate().filter(is_first).count()
}

/// The failure domain of each replica of a volume that is not lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopyCounter(Vec<(DiskId, DomainHashes)>);

impl CopyCounter {
    /// Absent if the volume's failure domain is the host.
    pub fn find_rack(&self, disk: DiskId) -> Option<Checksum> {
        self.0.iter().find(|(other, _)| *other == disk)?.1.rack
    }

    pub fn count_copies(&self, is_included: impl Fn(DiskId) -> bool) -> usize {
        let included = self.0.iter().filter(|(disk, _)| is_included(*disk));
        count_failure_domains(included.map(|(_, domain)| *domain))
    }
}

impl VolumeSpec {
    pub fn get_copy_counter(&self) -> CopyCounter {
        let remaining = self.replicas.iter().filter(|replica| !replica.directive.is_lost());
        CopyCounter(remaining.map(|replica| (replica.disk, replica.domains)).collect())
    }

    /// The number of failure domains in which `disks` has a replica that is not lost.
    pub fn count_copies(&self, disks: &[DiskId]) -> usize {
        self.get_copy_counter().count_copies(|disk| disks.contains(&disk))
    }
}
