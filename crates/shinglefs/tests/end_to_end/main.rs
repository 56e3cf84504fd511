//! Tests of the `shinglefs` binary: separate processes, real sockets and FUSE mounts.

mod attribution;
mod bad_input;
mod credentials;
mod data_path;
mod fixture;
mod import;
mod life_cycle;
mod metadata_recovery;
mod mount_helper;
mod operations;
mod quotas;
mod scale;
mod setup;
mod space;
mod subdirectory;
mod trash;
mod upgrades;
