//! Files that keep the cluster 85% full. They are written in the administrator's process, which has no
//! faults, so their model is exact.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use shinglefs_client::Client;
use shinglefs_protocol::cluster::ClusterUsage;
use tokio::time::sleep;

use super::{Application, Model};
use crate::files::{Path, clone_file, generate_content, read_file, remove_path, write_file};

const FILL_PERCENTAGE: u64 = 85;
/// If lost or drained nodes raise the fill above this, and writes have failed with `NoSpace` for
/// [`DELETION_DELAY_MS`], only a deletion can make the cluster healthy.
const MAX_FILL_PERCENTAGE: u64 = 90;
/// The same holds with less than this available, because tiny zones can raise the reserve above a tenth.
const MIN_AVAILABLE_PERCENTAGE: u64 = 3;
/// Tiny zones explain no larger reserve.
const MAX_RESERVE_PERCENTAGE: u64 = 20;
const DELETION_DELAY_MS: u64 = 20_000;
/// Exceeds the time in which the summary shows a deletion.
const REPORT_DELAY: Duration = Duration::from_secs(2);

fn is_filled_to_reserve(usage: &ClusterUsage) -> bool {
    let get_bytes = |percentage| usage.capacity_bytes * percentage / 100;
    usage.reserved_bytes <= get_bytes(MAX_RESERVE_PERCENTAGE)
        && usage.reserved_bytes > get_bytes(100 - MAX_FILL_PERCENTAGE - MIN_AVAILABLE_PERCENTAGE)
        && usage.available_bytes() < get_bytes(MIN_AVAILABLE_PERCENTAGE)
}

fn is_overfilled(usage: &ClusterUsage) -> bool {
    usage.live_bytes > usage.capacity_bytes * MAX_FILL_PERCENTAGE / 100
        || is_filled_to_reserve(usage)
}

impl Model {
    /// Deletes those of the ballast's `paths` that the last writes of the other workloads have displaced.
    pub async fn shrink_ballast(self: Arc<Self>, mut paths: Vec<Path>) {
        let client = Client::new(self.auditor.cluster.clone(), self.profile.cluster.client);
        sleep(REPORT_DELAY).await;
        while is_overfilled(&*client.cluster().fetch_usage().await)
            && let Some(path) = paths.pop()
        {
            remove_path(&client, &path, false).await.unwrap();
            sleep(REPORT_DELAY).await;
        }
        client.close().await.unwrap();
    }

    /// Returns the paths of its remaining files.
    pub async fn run_ballast(self: Arc<Self>, host_index: usize) -> Vec<Path> {
        let client = Client::new(self.auditor.cluster.clone(), self.profile.cluster.client);
        let mut application = Application::new(client.clone(), host_index, self.clone());
        let zone_size_bytes = self.profile.cluster.data_geometry.zone_size_bytes as usize;
        let (mut files, mut capacity_bytes) = (Vec::new(), 0);
        let mut overflow_time_ms = None;
        while !self.conditions.lock().is_stopping {
            let (start_ms, usage) = (application.get_time_ms(), client.cluster().get_usage());
            // No file is deleted because a node is lost, unless the others have no space.
            let meets_reserve = is_filled_to_reserve(&usage);
            overflow_time_ms.take_if(|_| !is_overfilled(&usage));
            if usage.capacity_bytes > 0
                && overflow_time_ms.is_some_and(|time_ms| start_ms >= time_ms + DELETION_DELAY_MS)
            {
                capacity_bytes = 0;
            } else if meets_reserve
                || usage.capacity_bytes > 0 && usage.get_reported_available_bytes() == 0
            {
                overflow_time_ms.get_or_insert(start_ms);
            }
            capacity_bytes = usage.capacity_bytes.max(capacity_bytes);
            let result = if usage.live_bytes * 100 <= capacity_bytes * FILL_PERCENTAGE
                && !meets_reserve
            {
                let path = application.generate_path("ballast");
                let length_bytes = application.generate_length(16 * zone_size_bytes);
                let content = generate_content(application.generate_id(), length_bytes);
                let result = write_file(&client, &path, &content).await;
                match result {
                    Ok(()) => files.push((path, content)),
                    Err(_) => drop(remove_path(&client, &path, false).await),
                }
                result
            } else {
                self.conditions.lock().has_full_ballast = true;
                sleep(application.generate_delay(1000)).await;
                if files.is_empty() {
                    continue;
                }
                let index = application.generator.random_range(0..files.len());
                let (path, content) = files.swap_remove(index);
                // Some files get two successors, which must take the space of one.
                for _ in 0..2 * usize::from(application.generator.random_bool(0.2)) {
                    let new_path = application.generate_path("ballast");
                    match clone_file(&client, &path, &new_path).await {
                        Ok(()) => files.push((new_path, content.clone())),
                        Err(error) => application.check_error("a clone", start_ms, &error).await,
                    }
                }
                let result = (read_file(&client, &path).await)
                    .map(|actual| assert!(actual == content, "P5: {path:?} has wrong bytes"));
                remove_path(&client, &path, false).await.and(result)
            };
            if let Err(error) = result {
                application
                    .check_error("the ballast", start_ms, &error)
                    .await;
                self.conditions.lock().has_full_ballast = true;
                sleep(application.generate_delay(40_000)).await;
            }
        }
        application.close_client(0).await;
        Vec::from_iter(files.into_iter().map(|(path, _)| path))
    }
}
