//! The trait that binds a request type to its method number, response type and required role.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The role in a peer's certificate. Each role may also make the requests of the lower roles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Client,
    Admin,
    Node,
}

/// Selects a connection to the peer, so that bulk data never delays a small message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TrafficClass {
    Control,
    Bulk,
}

/// An RPC request.
///
/// Method numbers by layer: 100 replication, 200 drive service, 300 cluster map, 400 files,
/// 500 segments, 600 maintenance, 700 cross-shard transactions, 800 node administration, 900 relays.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    /// The lowest role that may make this request.
    const ROLE: Role;
    const TRAFFIC_CLASS: TrafficClass;
    /// Whether the handler usually answers from memory within microseconds. Such requests are
    /// batched under load, and their handlers start on the connection's task.
    const IS_POINT_READ: bool = false;
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// Implements [`Request`] for each `method: Type => Response, Role, TrafficClass;` row.
/// A row may end in `, IS_POINT_READ`.
#[macro_export]
macro_rules! define_requests {
    ($($method:literal: $request:ty => $response:ty, $role:ident, $traffic_class:ident $(, $flag:ident)?;)+) => {$(
        impl $crate::Request for $request {
            const METHOD: u16 = $method;
            const ROLE: $crate::Role = $crate::Role::$role;
            const TRAFFIC_CLASS: $crate::TrafficClass = $crate::TrafficClass::$traffic_class;
            $(const $flag: bool = true;)?
            type Response = $response;
        }
    )+};
}
