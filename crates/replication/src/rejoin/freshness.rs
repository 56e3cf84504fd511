//! What shows whether a replica's drive is the one that it wrote last.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::types::ReplicaId;

/// Rises with each start of a replica that is not current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    pub counter: u64,
    /// Separates the starts from two copies of one drive.
    pub incarnation: u64,
}

/// The highest known generation of each replica of a group.
pub type Generations = BTreeMap<ReplicaId, Generation>;

/// Whether a replica has every vote and entry that it has acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Freshness {
    /// The log mark proves it, or the replica has caught up.
    Current,
    #[default]
    Unknown,
    /// Its log ended before the log mark, or a peer knows a later generation of it.
    Old,
}
