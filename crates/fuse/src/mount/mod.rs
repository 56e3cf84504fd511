//! Sets up the FUSE connection and the services of one mount.

pub(crate) mod abort;
pub(crate) mod capabilities;
pub(crate) mod commit;
pub(crate) mod connection;
pub(crate) mod point;
mod private_mount;
pub(crate) mod root;
pub(crate) mod services;
