//! Keeps the kernel's pages and sizes of regular files coherent with the client.

pub(crate) mod cached_writes;
mod end_readers;
mod last_fill;
mod last_page;
pub mod lock_handoff;
pub(crate) mod loopback_file;
pub mod open_record;
pub(crate) mod pages;
pub(crate) mod racing_requests;
mod recall;
pub(crate) mod size;
pub(crate) mod stable_size;
pub(crate) mod state;
pub(crate) mod unconfirmed_pages;
pub(crate) mod write_back;
pub mod write_leases;
pub(crate) mod zeroing;
