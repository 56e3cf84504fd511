//! Connects the parts of a mount.

use std::sync::Arc;

use shinglefs_client::Client;
use tokio::runtime::Handle;

use crate::MountOptions;
use crate::attributes::InodeAttributes;
use crate::busy_poll::BusyPoller;
use crate::directories::DirectoryHandles;
use crate::dispatch::Dispatcher;
use crate::entries::Entries;
use crate::files::FileHandles;
use crate::kernel::Kernel;
use crate::nodes::Nodes;
use crate::recalls::create_recall_listener;
use crate::renames::Publisher;
use crate::stalled_writes::StalledWrites;
use crate::writes::FileWriter;

pub struct Services {
    pub client: Client,
    pub kernel: Arc<Kernel>,
    pub busy_poller: BusyPoller,
    pub dispatcher: Arc<Dispatcher>,
    pub nodes: Arc<Nodes>,
    pub entries: Arc<Entries>,
    pub attributes: Arc<InodeAttributes>,
    pub files: FileHandles,
    pub directories: DirectoryHandles,
    pub writer: FileWriter,
    pub publisher: Publisher,
}

impl Services {
    pub fn new(
        client: Client, kernel: Arc<Kernel>, options: &MountOptions, runtime: Handle,
    ) -> Self {
        client.set_spill_directory(options.spill_directory.clone());
        client.set_recall_listener(create_recall_listener(
            &kernel,
            options.root.clone(),
            runtime.clone(),
        ));
        let nodes = Arc::new(Nodes::new(
            client.clone(),
            kernel.clone(),
            options.root.clone(),
        ));
        let entries = Arc::new(Entries {
            client: client.clone(),
            nodes: nodes.clone(),
            recent_lookups: Default::default(),
            stale_retries: Default::default(),
        });
        let attributes = Arc::new(InodeAttributes {
            client: client.clone(),
            nodes: nodes.clone(),
        });
        Self {
            busy_poller: BusyPoller::default(),
            dispatcher: Arc::new(Dispatcher::new(runtime)),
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
            directories: DirectoryHandles::new(client.clone(), kernel.clone()),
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
            },
            client,
            kernel,
            nodes,
            entries,
            attributes,
        }
    }
}
