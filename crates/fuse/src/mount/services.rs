//! Connects the parts of a mount.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{FileHandle, RequestId};
use shinglefs_client::{Client, ReadingThreads, Record};
use tokio::runtime::Handle;

use crate::cache::pages::WHOLE_FILE;
use crate::context::RequestContext;
use crate::inodes::table::InodeTable;
use crate::inodes::ttls::Ttls;
use crate::kernel::node_calls::NodeCalls;
use crate::kernel::notify::Kernel;
use crate::options::MountOptions;
use crate::requests::attributes::InodeAttributes;
use crate::requests::busy_poll::BusyPoller;
use crate::requests::directories::DirectoryHandles;
use crate::requests::dispatch::{Dispatcher, poll_or_spawn};
use crate::requests::early_creates::EarlyCreates;
use crate::requests::entries::Entries;
use crate::requests::files::FileHandles;
use crate::requests::lock_holders::{Fence, LockHolders};
use crate::requests::permissions::PermissionChecker;
use crate::requests::renames::Publisher;
use crate::requests::write::FileWriter;
use crate::requests::write::stalled::StalledWrites;

pub struct Services {
    pub client: Client,
    pub kernel: Arc<Kernel>,
    pub busy_poller: BusyPoller,
    pub dispatcher: Arc<Dispatcher>,
    pub lock_holders: Arc<LockHolders>,
    pub nodes: Arc<InodeTable>,
    pub entries: Arc<Entries>,
    pub early_creates: Arc<EarlyCreates>,
    pub permissions: Arc<PermissionChecker>,
    pub attributes: Arc<InodeAttributes>,
    pub files: FileHandles,
    pub reading_threads: ReadingThreads,
    pub directories: DirectoryHandles,
    pub writer: FileWriter,
    pub publisher: Publisher,
    pub control_address: Bytes,
    _root_record: Record,
}

impl Services {
    pub fn new(
        client: Client, kernel: Arc<Kernel>, options: &MountOptions, runtime: Handle,
    ) -> Self {
        client.set_spill_directory(options.spill_directory.clone());
        let nodes = Arc::new(InodeTable::new(client.clone(), kernel.clone(), options));
        let weak_nodes = Arc::downgrade(&nodes);
        client.limit_filled_pages(options.filled_page_bytes, move |inode| {
            let cache = (weak_nodes.upgrade()).and_then(|nodes| nodes.find_cache(inode));
            Box::pin(async move {
                if let Some(cache) = cache {
                    // If pages remain without a base, their merge fails and reports that.
                    let _ = cache.drop_pages(WHOLE_FILE).await;
                }
            })
        });
        let permissions = Arc::new(PermissionChecker {
            client: client.clone(),
            nodes: nodes.clone(),
            calls: NodeCalls {
                kernel: kernel.clone(),
                nodes: nodes.clone(),
                ttls: Arc::new(Ttls::new(
                    client.clone(),
                    kernel.clone(),
                    nodes.clone(),
                    options,
                )),
            },
        });
        let entries = Arc::new(Entries::new(permissions.clone()));
        let attributes = Arc::new(InodeAttributes {
            client: client.clone(),
            nodes: nodes.clone(),
        });
        Self {
            lock_holders: Arc::new(LockHolders::new(
                client.clone(),
                kernel.loopback.mount_point.device,
            )),
            busy_poller: BusyPoller::default(),
            early_creates: Arc::new(EarlyCreates::new(client.clone())),
            dispatcher: Arc::new(Dispatcher::new(runtime, client.clone())),
            reading_threads: ReadingThreads::default(),
            files: FileHandles {
                client: client.clone(),
                features: kernel.features,
                is_page_cache_bypassed: options.is_page_cache_bypassed,
                nodes: nodes.clone(),
                entries: entries.clone(),
                attributes: attributes.clone(),
                files: Default::default(),
                storing_handles: Default::default(),
            },
            directories: DirectoryHandles::new(client.clone(), nodes.clone()),
            writer: FileWriter {
                client: client.clone(),
                stalled_writes: StalledWrites::new(
                    options.stalled_write_bytes,
                    options.spill_directory.clone(),
                ),
            },
            publisher: Publisher {
                client: client.clone(),
                nodes: nodes.clone(),
                entries: entries.clone(),
                permissions: permissions.clone(),
            },
            control_address: options.control_address.clone().into(),
            _root_record: client.records().add_record(&options.root, [0; 3]),
            client,
            kernel,
            nodes,
            entries,
            permissions,
            attributes,
        }
    }

    pub fn record_opener(&self, handle: FileHandle, sender: RequestContext, request_id: RequestId) {
        self.files.record_opener(handle, sender.caller);
        if let Some(open) = self.files.find_file(handle) {
            self.lock_holders.record_opener(&open, sender);
            open.record_handle(sender.uid, request_id);
        }
    }

    /// Calls `send_reply` once no request and no successor can find `handle`, and then closes it.
    pub fn release_file(&self, handle: FileHandle, send_reply: impl FnOnce()) {
        let open = self.files.remove_file(handle).inspect(|open| {
            open.record.lock().take();
            self.lock_holders.remove_handle(open);
        });
        send_reply();
        if let Some(open) = open {
            let _context = self.dispatcher.runtime.enter();
            poll_or_spawn(async move { open.close_file().await });
        }
    }

    pub fn create_fence(&self, sender: Option<RequestContext>) -> Fence<'_> {
        Fence {
            holders: &self.lock_holders,
            files: &self.files,
            sender,
        }
    }
}
