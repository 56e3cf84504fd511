//! Answers a `CREATE` before its commit, so that the kernel's lock of the directory covers no round trip.
//!
//! After it has released that lock, the kernel checks the permissions of the new file. Its attributes have
//! no TTL, so the same `open` sends a `GETATTR`, and returns the error of that request.
//!
//! Invariants:
//! - No request gets the file's attributes before the commit. So `open` returns only after it, and with its result.
//! - A creation is listed from before its reply until its success, or until the release of its handle.

use std::io;
use std::sync::Arc;

use fuser::{Errno, FileHandle, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shinglefs_client::{Client, InheritedRecords, Record, RecordKind, RecordValue};
use shinglefs_protocol::session::SESSION_TIMEOUT;
use tokio::sync::SetOnce;

use crate::convert::RequestResult;
use crate::expiring_map::ExpiringMap;
use crate::inodes::table::LocationHash;

/// Its first counter is the errno that a successor reports.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EarlyCreate {
    pub node: u64,
    pub handle: u64,
    pub thread_id: u32,
    pub location: LocationHash,
}

impl RecordValue for EarlyCreate {
    const KIND: RecordKind = RecordKind::EarlyCreate;
}

struct Creation {
    request: EarlyCreate,
    result: SetOnce<Result<(), Errno>>,
    record: Record,
}

pub struct EarlyCreates {
    client: Client,
    creations: Mutex<FxHashMap<INodeNo, Arc<Creation>>>,
    /// The kernel repeats an `open` only once after `ESTALE`, so these threads must not get another.
    retrying_threads: ExpiringMap<u32, ()>,
}

/// Takes the place of the reply to a `CREATE` that has been answered.
pub struct CreationReply {
    table: Arc<EarlyCreates>,
    creation: Arc<Creation>,
}

impl CreationReply {
    pub fn ok(self) {
        self.creation.record.set_counter(0, 0);
        (self.table.creations.lock()).remove(&INodeNo(self.creation.request.node));
        let _ = self.creation.result.set(Ok(()));
    }

    pub fn error(self, errno: Errno) {
        self.creation.record.set_counter(0, errno.code() as u64);
        let _ = self.creation.result.set(Err(errno));
    }
}

impl EarlyCreates {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            creations: Mutex::default(),
            retrying_threads: ExpiringMap::new(SESSION_TIMEOUT),
        }
    }

    /// Call it before a request of `thread_id` fails with `ESTALE`.
    pub fn expect_retry(&self, thread_id: u32) {
        self.retrying_threads.insert(thread_id, ());
    }

    pub fn may_be_retrying(&self, thread_id: u32) -> bool {
        self.retrying_threads.get(&thread_id).is_some()
    }

    /// Call it before the reply to the `CREATE`.
    pub fn begin_creation(self: &Arc<Self>, request: EarlyCreate) -> CreationReply {
        // The outcome is unknown if this process dies.
        let counters = [Errno::EIO.code() as u64, 0, 0];
        let creation = Arc::new(Creation {
            request,
            result: SetOnce::new(),
            record: self.client.records().add_record(&request, counters),
        });
        (self.creations.lock()).insert(INodeNo(request.node), creation.clone());
        let table = self.clone();
        CreationReply { table, creation }
    }

    /// Adds the failed and the unfinished creations of a predecessor.
    pub fn adopt_creations(self: &Arc<Self>, records: &InheritedRecords) -> io::Result<()> {
        for (request, [code, ..]) in records.list_values()? {
            if code != 0 {
                (self.begin_creation(request)).error(Errno::from_i32(code as i32));
            }
        }
        Ok(())
    }

    /// Call it before a `GETATTR` of `node`. Only the thread that creates the file gets the error.
    pub async fn wait_for_node(&self, node: INodeNo, thread_id: u32) -> RequestResult<()> {
        let Some(creation) = self.creations.lock().get(&node).cloned() else {
            return Ok(());
        };
        match *creation.result.wait().await {
            Err(errno) if thread_id == creation.request.thread_id => Err(errno.into()),
            _ => Ok(()),
        }
    }

    /// Call it before a lookup, whose `ENOENT` would detach the dentry of the new file.
    pub async fn wait_for_location(&self, hash_location: impl FnOnce() -> LocationHash) {
        let creations = Vec::from_iter(self.creations.lock().values().cloned());
        if !creations.is_empty() {
            let location = hash_location();
            for creation in creations {
                if creation.request.location == location {
                    creation.result.wait().await;
                }
            }
        }
    }

    /// If `handle` is that of a listed creation, returns a future that ends with it, and then removes it.
    pub fn end_creation(
        self: &Arc<Self>, node: INodeNo, handle: FileHandle,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let creation = self.creations.lock().get(&node).cloned();
        let creation = creation.filter(|creation| creation.request.handle == handle.0)?;
        let table = self.clone();
        Some(async move {
            creation.result.wait().await;
            table.creations.lock().remove(&node);
        })
    }
}
