//! The process that answers the requests of a mount.
//!
//! Shutdown takes bounded time also without a cluster. Buffered writes that cannot be committed in
//! that time were never acknowledged by `fsync` or `close`; their loss is the process's error.

use std::fs::File;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use shinglefs_client::{Client, InheritedRecords};
use shinglefs_fuse::{
    ConnectionInfo, Inheritance, Mount, MountOptions, MountRoot, PreparedMount, check_cluster,
    check_mount_flags, create_marker,
};
use shinglefs_protocol::activity::MountIdentity;
use shinglefs_protocol::file::GetBatchAttributes;
use shinglefs_protocol::version::VersionRange;
use tokio::time::{Instant, timeout, timeout_at};

use super::messages::{WorkerCommand, WorkerReport, WorkerVersions, take_descriptor};
use super::supervisor_link::{SupervisorLink, create_liveness_pipe, exit_on_crash};
use super::upgrade_relay::guard_supervisor;
use super::{
    CLOSE_TIMEOUT, FLUSH_TIMEOUT, MountArguments, connect_client, count_workers, create_options,
};
use crate::config::{ConfigFile, MountConfig, Period, format_hex_id};
use crate::mount_point::detach_mount;
use crate::process::{exit_with_code, run_on_workers};

/// Calls wait for the cluster without a limit, and so does the replacement of their worker.
const REPLACEMENT_TIMEOUT: Period = Period(Duration::from_secs(u32::MAX as u64));
/// It exceeds an election.
const SHARD_TIMEOUT: Duration = Duration::from_secs(15);
/// Earlier ones have been removed from the list of mounts already, or have expired.
const REPORTED_PREDECESSOR_COUNT: usize = 8;
const EVICTION_MESSAGE: &str = "an administrator has evicted this mount";

struct Worker {
    client: Client,
    mount: Mount,
    connection: ConnectionInfo,
    predecessor_ids: Vec<u64>,
}

pub fn run_worker(arguments: &MountArguments) -> Result<()> {
    // Its executable has been opened by the number of a descriptor.
    rustix::thread::set_name(c"shinglefs")?;
    exit_on_crash()?;
    let mut link = SupervisorLink::open()?;
    let config = MountConfig::load(&arguments.config);
    run_on_workers(config.as_ref().map_or(1, count_workers), async {
        match async { start_worker(&mut link, &config?, arguments).await }.await {
            Ok(worker) => worker.serve_mount(&mut link).await,
            Err(error) => {
                let reason = format!("{error:#}");
                link.send_report(&WorkerReport::Failed { reason }, &[])?;
                // The supervisor prints the error.
                exit_with_code(libc::EXIT_FAILURE)
            }
        }
    })
}

/// A takeover can wait for a shard, while no worker serves the others.
async fn check_shards(client: &Client) -> Result<()> {
    let cluster = client.cluster();
    let check_shard = |shard| async move {
        let request = GetBatchAttributes {
            shard,
            inodes: Vec::new(),
        };
        let result = cluster
            .call_shard_with_timeout(&request, SHARD_TIMEOUT)
            .await;
        result.with_context(|| format!("{shard} does not answer; upgrade once it does"))
    };
    try_join_all(cluster.get_map().list_shards().map(check_shard)).await?;
    Ok(())
}

/// Does all that can fail while a predecessor still runs.
async fn prepare_worker(
    link: &mut SupervisorLink,
    config: &MountConfig,
    arguments: &MountArguments,
) -> Result<(Client, MountOptions)> {
    let (command, mut files) = link.receive_command().await;
    let WorkerCommand::Prepare {
        connection,
        is_replacement,
    } = command
    else {
        bail!("a new worker has received {command:?}");
    };
    let (mut options, mut predecessor) = (create_options(config, arguments), None);
    if let Some(connection) = &connection {
        connection.check_compatibility()?;
        let records = File::from(take_descriptor(&mut files)?);
        InheritedRecords::check_version(&records)?;
        // Without another worker, a refusal would end the mount.
        if !is_replacement {
            check_mount_flags(connection, &options)?;
        }
        predecessor = Some((connection, records));
    }
    let connect_timeout = if is_replacement {
        REPLACEMENT_TIMEOUT
    } else {
        arguments.timeout
    };
    let client = connect_client(config, connect_timeout).await?;
    if let Some((connection, records)) = predecessor {
        let cluster = client.cluster().get_map().parameters.cluster;
        check_cluster(connection, &records, cluster, !is_replacement)?;
        if !is_replacement {
            check_shards(&client).await?;
        }
    } else {
        let path = &arguments.flags.subdirectory;
        options.root = timeout(arguments.timeout.0, MountRoot::resolve_path(&client, path))
            .await
            .unwrap_or_else(|error| Err(error.into()))
            .with_context(|| format!("cannot mount the subdirectory {path:?}"))?;
    }
    let mount_id = client.mount_id();
    let versions = WorkerVersions {
        max: VersionRange::get_supported().max,
        active: client.cluster().get_map().active_protocol_version,
    };
    link.send_report(
        &WorkerReport::Prepared { mount_id, versions },
        &[create_liveness_pipe()?.as_fd()],
    )?;
    Ok((client, options))
}

async fn start_worker(
    link: &mut SupervisorLink,
    config: &MountConfig,
    arguments: &MountArguments,
) -> Result<Worker> {
    let (client, mut options) = prepare_worker(link, config, arguments).await?;
    let (command, mut files) = link.receive_command().await;
    let WorkerCommand::Serve {
        connection,
        predecessor_ids,
        is_predecessor_drained,
        control_address,
        is_control_guarded,
        unread_request_id,
    } = command
    else {
        bail!("a prepared worker has received {command:?}");
    };
    match connection.open_abort_file() {
        Ok(file) => drop(link.abort_file.set(file)),
        Err(error) => {
            tracing::warn!(%error, "cannot open the abort file of connection {}", connection.device.1)
        }
    }
    // It stays open for the rest of this process.
    std::mem::forget(create_marker(connection.device)?);
    options.control_address = match is_control_guarded {
        true => control_address,
        false => guard_supervisor(&control_address),
    };
    let device = take_descriptor(&mut files)?;
    let inheritance = match files.pop().map(File::from) {
        Some(records) => Some(Inheritance {
            records: InheritedRecords::read_file(&records)?,
            mount_ids: predecessor_ids.clone(),
            is_drained: is_predecessor_drained,
            unread_request_id,
        }),
        None => None,
    };
    let mount = tokio::select! {
        biased;
        () = wait_for_eviction(&client, &predecessor_ids) => bail!(EVICTION_MESSAGE),
        result = PreparedMount::new(client.clone(), &connection, device, options, inheritance) => result?,
    };
    link.send_report(&WorkerReport::Serving, &[mount.records.as_fd()])?;
    Ok(Worker {
        client,
        mount: mount.serve_requests()?,
        connection,
        predecessor_ids,
    })
}

async fn wait_for_eviction(client: &Client, mount_ids: &[u64]) {
    let mut maps = client.cluster().watch_map();
    let is_evicted = maps
        .wait_for(|map| mount_ids.iter().any(|id| map.evicted_mounts.contains(id)))
        .map(|result| result.is_ok());
    if !is_evicted.await {
        std::future::pending().await
    }
}

impl Worker {
    fn create_identity(&self, mount_id: u64) -> MountIdentity {
        MountIdentity {
            mount_id,
            host: rustix::system::uname().nodename().to_string_lossy().into(),
            mount_point: Path::new(&self.connection.mount_point)
                .display()
                .to_string(),
            process_id: std::os::unix::process::parent_id(),
        }
    }

    /// Returns when the supervisor ends the mount.
    async fn execute_commands(&self, link: &mut SupervisorLink) -> Result<()> {
        while let (WorkerCommand::Drain, _) = link.receive_command().await {
            let report = tokio::select! {
                result = self.mount.drain_requests() => match result {
                    Ok(()) => WorkerReport::Drained,
                    Err(error) => WorkerReport::Failed { reason: error.to_string() },
                },
                _ = link.receive_command() => break,
            };
            link.send_report(&report, &[])?;
        }
        Ok(())
    }

    async fn serve_mount(&self, link: &mut SupervisorLink) -> Result<()> {
        let identity = self.create_identity(self.client.mount_id());
        let message = if self.predecessor_ids.is_empty() {
            "mounted"
        } else {
            "took over"
        };
        tracing::info!(
            mount_point = identity.mount_point,
            id = format_hex_id(identity.mount_id),
            "{message}"
        );
        let send_reports = async {
            let activity = self.client.activity();
            let predecessor_ids = self.predecessor_ids.iter().take(REPORTED_PREDECESSOR_COUNT);
            let predecessors = Vec::from_iter(predecessor_ids.map(|id| self.create_identity(*id)));
            // A failure leaves them in the list until they expire.
            join_all(
                predecessors
                    .iter()
                    .map(|other| activity.send_report(other, true)),
            )
            .await;
            activity.send_reports(&identity).await
        };
        let mount_ids = [&[identity.mount_id], &self.predecessor_ids[..]].concat();
        let session_result = tokio::select! {
            result = self.mount.wait() => result.context("the FUSE session failed"),
            result = self.execute_commands(link) => result,
            never = send_reports => match never {},
            // Without an unmount, programs get errors instead of the directory below the mount point.
            () = wait_for_eviction(&self.client, &mount_ids) => bail!(EVICTION_MESSAGE),
        };
        self.end_mount(&identity, session_result).await
    }

    async fn end_mount(&self, identity: &MountIdentity, session_result: Result<()>) -> Result<()> {
        let Self {
            client,
            mount,
            connection,
            ..
        } = self;
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        // Before Linux 6.16, this needs the mount point.
        let collection_result = timeout_at(deadline, mount.collect_stores()).await;
        let unmount_result = session_result.and(match mount.is_attached() {
            true => detach_mount(Path::new(&connection.mount_point)),
            false => Ok(()),
        });
        // A detached mount still serves its open descriptors.
        client.refuse_writes();
        let flush_result = timeout_at(deadline, client.flush_all()).await;
        let (close_result, _) = tokio::join!(
            timeout(CLOSE_TIMEOUT, client.close()),
            timeout(CLOSE_TIMEOUT, client.activity().send_report(identity, true))
        );
        if close_result.is_err() {
            tracing::warn!("the sessions were not closed within {CLOSE_TIMEOUT:?}");
        }
        flush_result
            .with_context(|| {
                format!("buffered writes were not committed within {FLUSH_TIMEOUT:?}")
            })?
            .and(close_result.unwrap_or(Ok(())))
            .context("cannot commit buffered writes")?;
        collection_result
            .unwrap_or_else(|error| Err(error.into()))
            .context("cannot write back the shared mappings")?;
        tracing::info!("unmounted");
        unmount_result
    }
}
