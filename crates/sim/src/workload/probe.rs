//! Small operations that must not stall on a repaired cluster without faults (A2).

use std::time::Duration;

use shinglefs_protocol::Result;
use tokio::time::timeout;

use super::Application;
use crate::files::{generate_content, read_file, remove_path, write_file};

pub const MAX_STALL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Application {
    /// Time in which the cleaner lacks zones does not count, because a write may then stall (P5).
    async fn limit_stall<T>(&self, name: &str, operation: impl Future<Output = T>) -> T {
        let (start_ms, mut operation) = (self.get_time_ms(), std::pin::pin!(operation));
        loop {
            if let Ok(output) = timeout(POLL_INTERVAL, &mut operation).await {
                return output;
            }
            let conditions = self.model.conditions.lock();
            if let Some(repair_time_ms) = conditions.repair_time_ms {
                let start_ms = start_ms.max(repair_time_ms).max(conditions.scarcity_end_ms);
                assert!(
                    self.get_time_ms() <= start_ms + MAX_STALL.as_millis() as u64,
                    "{name} on host {} has waited over {MAX_STALL:?} since {start_ms} ms without a fault",
                    self.host_index
                );
            }
        }
    }

    pub(super) async fn run_probe(&mut self) -> Result<()> {
        let path = self.generate_path("probe");
        let content = generate_content(self.generate_id(), self.generate_length(8 << 10));
        let client = &self.client;
        (self.limit_stall("a write", write_file(client, &path, &content))).await?;
        let actual = self.limit_stall("a read", read_file(client, &path)).await?;
        assert!(actual == content, "P5: {path:?} has wrong bytes");
        (self.limit_stall("an unlink", remove_path(client, &path, false))).await
    }
}
