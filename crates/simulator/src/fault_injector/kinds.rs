//! The kinds of random faults. The injector groups them by their order.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FaultKind {
    /// A client closes its connection, and sends its writes again on another.
    AbandonedConnection,
    ExtraConnection,
    StalledRequests,
    Delay,
    /// A constant delay, or packet loss.
    DegradedLink,
    LinkReset,
    StalledConnections,
    OneWayCut,
    Isolation,
    ClockRate,
    Freeze,
    Pause,
    Crash,
    Shutdown,
    PowerLoss,
    IoErrors,
    FailedSyncs,
    SlowDisk,
    StalledDisk,
    FullDisk,
    DataDamage,
    IndexDamage,
    MetadataDamage,
    Wipe,
    OldImage,
    // The following faults affect more than one replica node.
    SwappedAddresses,
    /// Damages an index or data file of one volume on every replica node.
    ClusterDamage,
    ClusterFullDisks,
    ClusterCrash,
    ClusterPowerLoss,
    /// The replica nodes lose power one after another, while the last one cannot sync.
    StaggeredPowerLoss,
    /// No replica node can sync. One crashes, and then the others lose power and the controllers crash.
    PowerLossAfterEviction,
    /// Every replica node gets an old image, and the controllers may crash.
    ClusterRollback,
    ControllerCrash,
    /// A controller node and a replica node are absent until another controller may repair their volumes.
    LostServer,
    /// The controller crashes when its latest mutations have reached only one replica.
    PartialReplication,
    /// A replica and the controllers lose power, and the takeover reaches only that replica.
    TakeoverAfterPowerLoss,
    RestoredMetadata,
    /// The metadata's files are replaced by an old copy, which the manager cannot tell.
    UnmarkedMetadata,
    EmptyMetadata,
    ForkedHistory,
    ManagerOutage,
    UnreliableCommits,
    ForcedTakeover,
    /// A controller passes its clients to its next process. Any node may fail at any step.
    Handover,
    /// A live migration, in which either controller or the manager may fail at any step. It is not in
    /// [`Self::ALL`], because only a client on a Unix socket can migrate.
    Migration,
}

impl FaultKind {
    #[rustfmt::skip]
    pub const ALL: &[Self] = &[
        Self::Delay, Self::LinkReset, Self::OneWayCut, Self::Isolation, Self::Pause, Self::Crash,
        Self::Shutdown, Self::PowerLoss, Self::IoErrors, Self::FailedSyncs, Self::SlowDisk,
        Self::StalledDisk, Self::FullDisk, Self::DataDamage, Self::MetadataDamage, Self::Wipe,
        Self::OldImage, Self::SwappedAddresses, Self::ClusterCrash, Self::ClusterPowerLoss,
        Self::ControllerCrash, Self::PartialReplication, Self::TakeoverAfterPowerLoss,
        Self::ManagerOutage, Self::UnreliableCommits, Self::ForcedTakeover,
        Self::AbandonedConnection, Self::ExtraConnection, Self::StalledRequests, Self::ClockRate,
        Self::LostServer,
        Self::Freeze, Self::StaggeredPowerLoss, Self::ClusterRollback, Self::IndexDamage,
        Self::ClusterDamage, Self::RestoredMetadata, Self::UnmarkedMetadata, Self::EmptyMetadata,
        Self::ForkedHistory, Self::ClusterFullDisks, Self::PowerLossAfterEviction,
        Self::DegradedLink, Self::StalledConnections, Self::Handover,
    ];

    pub fn affects_one_replica(self) -> bool {
        self < Self::SwappedAddresses
    }
}
