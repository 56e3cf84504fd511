//! What the mount can find out about the caller of a request, beyond the request itself.

pub(crate) mod callers;
pub(crate) mod descriptors;
pub(crate) mod processes;
pub(crate) mod submitted_writes;
pub(crate) mod write_calls;
pub(crate) mod write_leases;
