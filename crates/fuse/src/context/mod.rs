//! What the mount can find out about the caller of a request, beyond the request itself.
//!
//! Invariant: a failed inspection means unknown, and never an empty list or a negative answer. `/proc`
//! denies a mount without `CAP_SYS_PTRACE` most files of other users' processes, and `hidepid` makes
//! those processes look as if they had exited. Each user of a result takes the safe side for unknown.

pub(crate) mod callers;
pub(crate) mod credentials;
pub(crate) mod descriptors;
pub(crate) mod host;
pub(crate) mod namespace;
pub(crate) mod own_threads;
pub(crate) mod processes;
pub(crate) mod submitted_writes;
pub(crate) mod write_calls;

use fuser::Request;

use callers::Caller;

/// What a request says about its caller. All inspection of that caller starts here.
#[derive(Clone, Copy)]
pub struct RequestContext {
    /// `u32::MAX` if the request has none.
    pub uid: u32,
    pub gid: u32,
    /// A create names the group of its directory, if the caller is a member.
    pub supplementary_gid: Option<u32>,
    /// `None` outside the mount's pid namespace.
    pub caller: Option<Caller>,
}

impl RequestContext {
    /// Stands for an earlier request of a process, whose group is not known.
    pub fn from_process(uid: u32, process_id: Option<i32>) -> Self {
        Self {
            uid,
            gid: u32::MAX,
            supplementary_gid: None,
            caller: process_id.and_then(|id| Caller::from_thread_id(id as u32)),
        }
    }

    pub fn from_request(request: &Request) -> Self {
        Self {
            uid: request.uid().unwrap_or(u32::MAX),
            gid: request.gid().unwrap_or(u32::MAX),
            supplementary_gid: None,
            caller: Caller::from_request(request),
        }
    }
}
