//! Keeps the kernel's pages and sizes of regular files coherent with the client.

pub(crate) mod cached_writes;
pub(crate) mod pages;
mod recall;
pub(crate) mod size;
pub(crate) mod stable_size;
pub(crate) mod state;
pub(crate) mod unconfirmed_pages;
pub(crate) mod write_back;
pub(crate) mod zeroing;
