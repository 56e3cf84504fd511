//! When a mount was waiting, by kind of wait. It explains the duration of a recent call.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Its value on any inode is the mount's encoded [`WaitHistory`]. The query sends no request to the cluster.
pub const WAIT_HISTORY_XATTR: &str = "system.shinglefs.waits";
/// Of each kind. All of them fit into one extended attribute.
pub const MAX_INTERVAL_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitKind {
    /// A query of a shard.
    RoundTrip,
    /// A mutation of a shard, with its round trip.
    Commit,
    /// A request for a stripe or for credit.
    Grant,
    Space,
    /// The transfer of an append, and its time in the drives' queues.
    Drive,
    /// An append behind a stripe that its writer has not sent.
    Gap,
    /// The mount's process did not run.
    Stall,
}

impl fmt::Display for WaitKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::RoundTrip => "round trips",
            Self::Commit => "commits",
            Self::Grant => "grants",
            Self::Space => "space",
            Self::Drive => "drives",
            Self::Gap => "gaps",
            Self::Stall => "mount not running",
        })
    }
}

/// The seconds in which at least one wait of each kind was in progress. Different kinds can overlap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WaitTimes(pub BTreeMap<WaitKind, f64>);

impl WaitTimes {
    pub fn add_time(&mut self, kind: WaitKind, duration: Duration) {
        if !duration.is_zero() {
            *self.0.entry(kind).or_default() += duration.as_secs_f64();
        }
    }

    /// Describes each kind that took at least 5 ms.
    pub fn list_descriptions(&self) -> impl Iterator<Item = String> {
        (self.0.iter())
            .filter(|(_, seconds)| **seconds >= 0.005)
            .map(|(kind, seconds)| format!("{kind} {seconds:.2}"))
    }
}

/// Disjoint intervals of each kind, as the ages of their start and their end in microseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WaitHistory(pub BTreeMap<WaitKind, Vec<(u32, u32)>>);

impl WaitHistory {
    /// Counts only the time between `start_age` and the smaller `end_age`.
    pub fn sum_waits(&self, start_age: Duration, end_age: Duration) -> WaitTimes {
        let mut times = WaitTimes::default();
        for (&kind, intervals) in &self.0 {
            for &(start_us, end_us) in intervals {
                let [start, end] = [start_us, end_us].map(|age| Duration::from_micros(age.into()));
                times.add_time(kind, start.min(start_age).saturating_sub(end.max(end_age)));
            }
        }
        times
    }
}
