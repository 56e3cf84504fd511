//! Tunable parameters and the timeouts that derive from them.

use std::sync::Arc;
use std::time::Duration;

use openraft::SnapshotPolicy;
use shinglefs_protocol::{Error, GroupId, Result};

use crate::rejoin::{CommitMarks, MarkStorage};

/// Exceeds the flush of a full write cache, and an election.
pub(crate) const MIN_REPORTED_STALL_DURATION: Duration = Duration::from_secs(4);

/// Every node of a cluster must use the same `leader_lease`.
#[derive(Clone, Debug)]
pub struct ReplicationConfig {
    /// How long a follower refuses to vote after a message from its leader. Heartbeats are sent
    /// four times per lease, and a silent leader is replaced shortly after one lease.
    pub leader_lease: Duration,
    /// How long a voter may be unreachable before it is replaced.
    pub replacement_grace: Duration,
    /// Log bytes of one group that trigger a snapshot. Limited to 1/64 of the drive, and raised to
    /// 1/12 of the previous snapshot's size.
    pub snapshot_log_bytes: u64,
    /// The time between two scrubs of the metadata drive.
    pub scrub_period: Duration,
    /// Holds the log mark. Without it, each restart of the process counts as a reboot of the host.
    pub mark_storage: Option<Arc<dyn MarkStorage>>,
    /// `None` if the node has no other drive than its metadata drive.
    pub commit_marks: Option<Arc<CommitMarks>>,
}

impl Default for ReplicationConfig {
    fn default() -> Self {
        Self {
            leader_lease: Duration::from_millis(360),
            replacement_grace: Duration::from_secs(300),
            snapshot_log_bytes: 16 << 20,
            // At most 11 TB a year for 30 GB of snapshots.
            scrub_period: Duration::from_secs(24 * 3600),
            mark_storage: None,
            commit_marks: None,
        }
    }
}

impl ReplicationConfig {
    pub(crate) fn validate(&self) -> Result<()> {
        let is_valid =
            self.leader_lease >= Duration::from_millis(40) && self.snapshot_log_bytes > 0;
        if is_valid {
            return Ok(());
        }
        Err(Error::InvalidRequest {
            reason: format!(
                "{self:?}: leader_lease must be at least 40 ms, and snapshot_log_bytes positive"
            ),
        })
    }

    pub(crate) fn get_heartbeat_interval(&self) -> Duration {
        self.leader_lease / 4
    }

    /// Age up to which a quorum's acknowledgement permits a local read. The margin absorbs clock drift.
    pub(crate) fn get_read_lease(&self) -> Duration {
        self.leader_lease * 7 / 8
    }

    /// How long a peer may take to answer a request that needs no drive I/O.
    pub(crate) fn get_response_timeout(&self) -> Duration {
        self.leader_lease * 2
    }

    /// How long a candidate or leader may use its term without hearing from a quorum.
    pub(crate) fn get_term_timeout(&self) -> Duration {
        self.get_response_timeout() * 3
    }

    /// Silence after which a follower knows that it no longer extends any leader's term.
    pub(crate) fn get_leader_silence_timeout(&self) -> Duration {
        self.get_term_timeout() + self.get_response_timeout()
    }

    pub(crate) fn create_raft_config(&self, group: GroupId) -> openraft::Config {
        let lease_ms = self.leader_lease.as_millis() as u64;
        openraft::Config {
            cluster_name: group.to_string(),
            heartbeat_interval: self.get_heartbeat_interval().as_millis() as u64,
            election_timeout_min: lease_ms * 5 / 8,
            election_timeout_max: lease_ms,
            max_payload_entries: 4096,
            // The `snapshots` module triggers snapshots and purges by bytes.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            enable_local_lease_read: Some(true),
            broadcast_submitted_on_append: Some(true),
            enable_pre_vote: Some(true),
            // The `election` module starts them. openraft would wait for more than 1.5 leases.
            enable_elect: false,
            enable_leader_restore: Some(false),
            allow_log_reversion: Some(true),
            ..Default::default()
        }
    }
}
