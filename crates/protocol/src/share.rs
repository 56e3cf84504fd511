//! How users share the drives and the shards: weights, limits, and the drive time that each one gets.

use std::collections::BTreeMap;
use std::num::{NonZeroU16, NonZeroU64};

use serde::{Deserialize, Serialize};

use crate::cluster::ClusterMap;
use crate::define_requests;

pub const DEFAULT_WEIGHT: NonZeroU16 = NonZeroU16::new(100).unwrap();
pub const MAX_WEIGHT: u16 = 10_000;
/// The most users whose share is not the default. Every process receives all of them.
pub const MAX_USER_SHARE_COUNT: usize = 1024;

/// The user for whom a request is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Requester {
    pub uid: u32,
    /// From the sender's cluster map.
    pub weight: NonZeroU16,
}

impl Requester {
    pub const fn with_default_weight(uid: u32) -> Self {
        Self {
            uid,
            weight: DEFAULT_WEIGHT,
        }
    }

    /// Returns the weight as a multiple of [`DEFAULT_WEIGHT`].
    pub fn get_relative_weight(self) -> f64 {
        f64::from(self.weight.get()) / f64::from(DEFAULT_WEIGHT.get())
    }
}

/// Of reads and writes together. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateLimit {
    pub bytes_per_second: Option<NonZeroU64>,
    pub calls_per_second: Option<NonZeroU64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserShare {
    pub weight: NonZeroU16,
    /// For all mounts together.
    pub limit: RateLimit,
}

impl Default for UserShare {
    fn default() -> Self {
        Self {
            weight: DEFAULT_WEIGHT,
            limit: RateLimit::default(),
        }
    }
}

impl ClusterMap {
    pub fn get_user_share(&self, uid: u32) -> UserShare {
        self.user_shares.get(&uid).copied().unwrap_or_default()
    }
}

/// Asks a node for the recent use of its data drives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDriveShares;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DriveShares {
    pub drive_count: usize,
    /// By user id: the mean number of drives that were serving the user.
    pub busy_drive_counts: BTreeMap<u32, f64>,
}

impl DriveShares {
    pub fn add_shares(&mut self, other: Self) {
        self.drive_count += other.drive_count;
        for (uid, count) in other.busy_drive_counts {
            *self.busy_drive_counts.entry(uid).or_default() += count;
        }
    }
}

define_requests! {
    240: GetDriveShares => DriveShares, Admin, Control;
}
