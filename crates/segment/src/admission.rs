//! Holds a sustained writer to the rate that a shard admits, before its mount accepts the bytes.
//!
//! A grant tells the mount that a user needs admission. Each `AdmitStripe` then adds one stripe to that
//! user's allowance on the shard, and each write subtracts its length.
//!
//! Invariant: a write that waits here occupies no buffer, so it delays no flush and no other user.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shinglefs_protocol::ShardId;
use shinglefs_protocol::segment::Stream;
use shinglefs_rpc::get_requester;
use tokio::sync::watch;

struct Allowance {
    /// Of the latest grant that has asked for admission.
    stream: Stream,
    /// A write may start while this is positive.
    balance_bytes: i64,
    /// Held by the write that requests the next stripe.
    request_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
pub(crate) struct Allowances {
    /// By user id and shard. A user without an entry needs no admission.
    entries: Mutex<BTreeMap<(u32, ShardId), Allowance>>,
    suspension_count: watch::Sender<usize>,
}

/// No write waits for admission while this exists.
pub struct AdmissionSuspension(Arc<Allowances>);

impl Drop for AdmissionSuspension {
    fn drop(&mut self) {
        self.0.suspension_count.send_modify(|count| *count -= 1);
    }
}

fn find_key(shard: ShardId) -> Option<(u32, ShardId)> {
    Some((get_requester()?.uid, shard))
}

impl Allowances {
    /// Applies to the current requester, like the other methods.
    pub(crate) fn require_admission(&self, shard: ShardId, stream: Stream) {
        if let Some(key) = find_key(shard) {
            let create_allowance = || Allowance {
                stream,
                balance_bytes: 0,
                request_lock: Arc::default(),
            };
            (self.entries.lock().entry(key))
                .or_insert_with(create_allowance)
                .stream = stream;
        }
    }

    /// Charges a write, or returns the lock and the stream of the request that it needs first.
    fn charge_write(
        &self,
        shard: ShardId,
        length_bytes: u64,
    ) -> Result<(), (Arc<tokio::sync::Mutex<()>>, Stream)> {
        let mut entries = self.entries.lock();
        match find_key(shard).and_then(|key| entries.get_mut(&key)) {
            Some(entry) if entry.balance_bytes <= 0 => {
                return Err((entry.request_lock.clone(), entry.stream));
            }
            Some(entry) => entry.balance_bytes -= length_bytes as i64,
            None => {}
        }
        Ok(())
    }

    pub(crate) fn try_admit_write(&self, shard: ShardId, length_bytes: u64) -> bool {
        self.charge_write(shard, length_bytes).is_ok()
    }

    /// `request_stripe` returns the admitted bytes, or `None` if the user needs no further admission.
    pub(crate) async fn admit_write<F: Future<Output = Option<usize>>>(
        &self,
        shard: ShardId,
        length_bytes: u64,
        request_stripe: impl Fn(Stream) -> F,
    ) {
        let (Err((lock, _)), Some(key)) = (self.charge_write(shard, length_bytes), find_key(shard))
        else {
            return;
        };
        let admission = async {
            let _guard = lock.lock().await;
            while let Err((_, stream)) = self.charge_write(shard, length_bytes) {
                let admitted_bytes = request_stripe(stream).await;
                let mut entries = self.entries.lock();
                match admitted_bytes.zip(entries.get_mut(&key)) {
                    Some((bytes, entry)) => entry.balance_bytes += bytes as i64,
                    None => drop(entries.remove(&key)),
                }
            }
        };
        let mut suspension_count = self.suspension_count.subscribe();
        tokio::select! {
            biased;
            _ = suspension_count.wait_for(|count| *count > 0) => {}
            () = Box::pin(admission) => {}
        }
    }

    pub(crate) fn suspend_admission(self: &Arc<Self>) -> AdmissionSuspension {
        self.suspension_count.send_modify(|count| *count += 1);
        AdmissionSuspension(self.clone())
    }
}
