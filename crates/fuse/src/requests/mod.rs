//! Answers the requests of the kernel, with one module for each family.

pub(crate) mod accounting;
pub(crate) mod acls;
pub(crate) mod attributes;
pub(crate) mod batch_authority;
pub(crate) mod batches;
pub(crate) mod busy_poll;
pub(crate) mod directories;
pub(crate) mod dispatch;
pub(crate) mod early_creates;
pub(crate) mod entries;
pub(crate) mod expected;
pub(crate) mod files;
pub(crate) mod filesystem;
mod flushes;
pub(crate) mod lock_holders;
pub(crate) mod locks;
pub(crate) mod open_file;
pub(crate) mod pending;
pub(crate) mod permissions;
pub(crate) mod privileges;
pub(crate) mod releases;
pub(crate) mod renames;
pub(crate) mod replies;
pub(crate) mod unnamed_files;
mod wal_index;
pub(crate) mod write;
pub(crate) mod xattrs;
