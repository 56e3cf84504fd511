//! The RPCs that only this crate sends.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::cluster::{ClusterMap, LeaderHint};
use shinglefs_protocol::{GroupId, define_requests};

/// Asks the map leader for a map with every change that was committed before the request.
#[derive(Serialize, Deserialize)]
pub struct GetCurrentMap;

/// Like `FindLeader`, but a voter answers only once `known_leader` is replaced, or after a second.
#[derive(Serialize, Deserialize)]
pub struct WaitForLeader {
    pub group: GroupId,
    pub known_leader: LeaderHint,
}

define_requests! {
    318: GetCurrentMap => Arc<ClusterMap>, Admin, Control;
    319: WaitForLeader => Option<LeaderHint>, Client, Control;
}
