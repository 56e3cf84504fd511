//! Tells nodes of the blocks in which a read has found invalid bytes, so that they are repaired.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::SegmentId;
use shinglefs_protocol::segment::SegmentLayout;
use shinglefs_protocol::worker::ReportSuspectBlocks;
use shinglefs_routing::ClusterClient;
use tokio::time::sleep;

/// Further reports are dropped, and left to a later read or to scrub.
const MAX_REPORT_COUNT: usize = 1024;
const MAX_ATTEMPT_COUNT: usize = 3;
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// A column is reported at most this often.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub(crate) struct SuspectReporter {
    recent_columns: Arc<Mutex<BTreeSet<(SegmentId, u8)>>>,
}

impl SuspectReporter {
    /// Sends the report to the node of `column`, in the background.
    pub fn report_blocks(
        &self,
        cluster: &ClusterClient,
        layout: &SegmentLayout,
        column: u8,
        blocks: Range<u32>,
    ) {
        let (segment, drive) = (layout.id, layout.columns[usize::from(column)].drive);
        let mut recent_columns = self.recent_columns.lock();
        if recent_columns.len() >= MAX_REPORT_COUNT || !recent_columns.insert((segment, column)) {
            return;
        }
        let request = ReportSuspectBlocks {
            drive,
            segment,
            blocks,
        };
        let (cluster, reporter) = (cluster.clone(), self.clone());
        tokio::spawn(async move {
            for _ in 0..MAX_ATTEMPT_COUNT {
                let result = cluster
                    .call_drive(drive, &request, Vec::new(), REPORT_TIMEOUT)
                    .await;
                sleep(REPORT_INTERVAL).await;
                if result.is_ok() {
                    break;
                }
            }
            reporter.recent_columns.lock().remove(&(segment, column));
        });
    }
}
