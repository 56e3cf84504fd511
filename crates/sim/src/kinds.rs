//! The kinds of faults and workloads among which a profile chooses.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    NodeCrash,
    NodePause,
    CrashAtDriveCommand,
    CrashAtRequest,
    LeaderCrash,
    ClusterCrash,
    ClientCrash,
    ClientPause,
    ClientIsolation,
    Partition,
    ConnectionReset,
    ClockStep,
    DriveStall,
    /// All commands fail, or all transfers, or all writes, or the drive leaves the bus.
    DeadDrive,
    /// One zone goes offline or read-only, or all zones of a data drive's head go offline.
    DeadZone,
    /// On a data drive, some flips keep the block's CRC valid.
    BitFlip,
    UnreadableBlock,
    /// A write lands on another block, or the flush after it loses it.
    MisdirectedWrite,
    OldDrives,
    EmptyDrives,
    Drain,
    AddShard,
    /// The link between a victim and one leader fails, in one direction or both.
    LeaderLink,
    /// The link between a victim and one client fails, also for longer than a session lasts.
    ClientLink,
    /// A victim accepts no connection, but its own work.
    BlockedPorts,
    /// A victim's link drops large packets.
    PacketSizeLimit,
    SlowClientLink,
    /// A pause or isolation of 8 to 27 s, which the client's sessions survive.
    ClientSilence,
}

impl FaultKind {
    pub const ALL: [Self; 22] = [
        Self::NodeCrash,
        Self::NodePause,
        Self::CrashAtDriveCommand,
        Self::CrashAtRequest,
        Self::LeaderCrash,
        Self::ClusterCrash,
        Self::ClientCrash,
        Self::ClientPause,
        Self::ClientIsolation,
        Self::Partition,
        Self::ConnectionReset,
        Self::ClockStep,
        Self::DriveStall,
        Self::DeadDrive,
        Self::DeadZone,
        Self::BitFlip,
        Self::UnreadableBlock,
        Self::MisdirectedWrite,
        Self::OldDrives,
        Self::EmptyDrives,
        Self::Drain,
        Self::AddShard,
    ];
    pub const EXTENDED: [Self; 6] = [
        Self::LeaderLink,
        Self::ClientLink,
        Self::BlockedPorts,
        Self::PacketSizeLimit,
        Self::SlowClientLink,
        Self::ClientSilence,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkloadKind {
    Checkpoint,
    SlowReader,
    AppendLog,
    LockedFile,
    Rename,
    Link,
    NameRace,
    MappedFile,
    CachedReads,
    Probe,
    Versions,
}

impl WorkloadKind {
    /// A kind that is listed twice can race with itself within one client.
    pub const ALL: [Self; 13] = [
        Self::NameRace,
        Self::NameRace,
        Self::AppendLog,
        Self::LockedFile,
        Self::Checkpoint,
        Self::Checkpoint,
        Self::SlowReader,
        Self::AppendLog,
        Self::LockedFile,
        Self::Rename,
        Self::Link,
        Self::MappedFile,
        Self::CachedReads,
    ];
}
