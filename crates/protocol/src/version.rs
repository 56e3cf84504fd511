//! Protocol versions, and the requests of a rolling upgrade. `docs/internals/format.md` has the rules.
//!
//! One number versions the RPC framing, the messages and the rules of the state machines. A process
//! sends and stores only what the cluster's active version defines, even if its binary has a later one.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::define_requests;

/// The version of the previous release.
const MIN_PROTOCOL_VERSION: u16 = 9;
/// The version of this release.
const MAX_PROTOCOL_VERSION: u16 = PROTOCOL_VERSION_10;
/// A form that 7321e86e lacks stays unused until `ClusterMap::active_protocol_version` reaches this.
pub const PROTOCOL_VERSION_10: u16 = 10;

/// Lets a tool find the versions in an executable. The test of upgrades changes them in a copy.
#[repr(C)]
struct VersionTag {
    marker: [u8; 28],
    range: VersionRange,
}

static VERSION_TAG: VersionTag = VersionTag {
    marker: *b"shinglefs protocol versions\0",
    range: VersionRange {
        min: MIN_PROTOCOL_VERSION,
        max: MAX_PROTOCOL_VERSION,
    },
};

/// Includes both ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(C)]
pub struct VersionRange {
    pub min: u16,
    pub max: u16,
}

impl VersionRange {
    /// Returns the versions that this binary supports.
    pub fn get_supported() -> Self {
        std::hint::black_box(&VERSION_TAG).range
    }

    pub fn contains(self, version: u16) -> bool {
        (self.min..=self.max).contains(&version)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "{}", self.max),
            false => write!(formatter, "{} to {}", self.min, self.max),
        }
    }
}

/// What a node or a mount runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BinaryVersion {
    /// As `shinglefs --version` prints it.
    pub release: String,
    pub protocols: VersionRange,
}

impl BinaryVersion {
    pub fn get_own() -> Self {
        Self {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            protocols: VersionRange::get_supported(),
        }
    }
}

/// Asks any node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNodeVersion;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeVersion {
    pub binary: BinaryVersion,
    /// The time since the last request of a process that lacks the node's latest version.
    pub old_request_age: Option<Duration>,
}

/// Asks the map leader to activate `version`. Fails with `Error::InvalidRequest` and the reason if a
/// node or a mount may lack it, in a dry run too. Returns a reason to ask again, or `None` on success.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActivateVersion {
    pub version: u16,
    pub is_dry_run: bool,
}

define_requests! {
    340: GetNodeVersion => NodeVersion, Admin, Control;
    341: ActivateVersion => Option<String>, Admin, Control;
}
