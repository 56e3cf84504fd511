//! The notifications and system calls by which the mount acts on the kernel.

pub(crate) mod barrier;
pub(crate) mod entry_reply;
pub(crate) mod loopback;
pub(crate) mod node_calls;
pub(crate) mod notify;
pub(crate) mod queue;
