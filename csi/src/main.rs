//! The CSI driver. It binds directories of the host's own mount into pods, and keeps no state. So pods
//! keep their volumes when the driver stops.

mod access;
mod controller;
mod node;
mod records;
mod volumes;

mod messages {
    tonic::include_proto!("csi.v1");

    impl Capabilities {
        pub fn from_services(numbers: &[i32]) -> Self {
            let create_capability = |&number| Capability {
                service: Some(EnumValue { number }),
                expansion: None,
            };
            Self {
                capabilities: numbers.iter().map(create_capability).collect(),
            }
        }
    }
}

use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Parser;
use tokio::net::UnixListener;
use tokio::signal::unix::{SignalKind, signal};
use tonic::codegen::tokio_stream::wrappers::UnixListenerStream;
use tonic::{Request, Response, Status};

use controller::{ControllerArguments, ControllerService};
use messages::controller_server::ControllerServer;
use messages::identity_server::{Identity, IdentityServer};
use messages::node_server::NodeServer;
use messages::{Capabilities, Capability, Empty, EnumValue, PluginInfo};
use node::NodeService;
use volumes::Volumes;

const DRIVER_NAME: &str = "csi.shinglefs";
const CONTROLLER_SERVICE: i32 = 1;
const ONLINE_EXPANSION: i32 = 1;

type Reply<T> = Result<Response<T>, Status>;

/// The Kubernetes CSI driver of shinglefs
#[derive(Parser)]
#[command(name = "shinglefs-csi", version)]
#[command(group = clap::ArgGroup::new("service").args(["node_id", "admin_config"]).required(true).multiple(true))]
struct Arguments {
    /// The Unix socket to create
    #[arg(long, value_name = "FILE")]
    socket: PathBuf,
    /// A mount of the filesystem's root
    #[arg(long, value_name = "DIR")]
    mount_point: PathBuf,
    /// Serve the node service under this name
    #[arg(long, value_name = "NAME")]
    node_id: Option<String>,
    #[command(flatten)]
    controller: ControllerArguments,
}

struct IdentityService {
    volumes: Arc<Volumes>,
}

#[tonic::async_trait]
impl Identity for IdentityService {
    async fn get_plugin_info(&self, _: Request<Empty>) -> Reply<PluginInfo> {
        let (name, version) = (DRIVER_NAME.into(), env!("CARGO_PKG_VERSION").into());
        Ok(PluginInfo { name, version }.into())
    }

    async fn get_plugin_capabilities(&self, _: Request<Empty>) -> Reply<Capabilities> {
        // The specification requires the same reply from every instance, also from one without a controller.
        let mut reply = Capabilities::from_services(&[CONTROLLER_SERVICE]);
        let expansion = Some(EnumValue {
            number: ONLINE_EXPANSION,
        });
        reply.capabilities.push(Capability {
            service: None,
            expansion,
        });
        Ok(reply.into())
    }

    async fn probe(&self, _: Request<Empty>) -> Reply<Empty> {
        (self.volumes.run_call("probe".into(), |volumes| {
            volumes.open_root().map(|_| Empty {})
        }))
        .await
    }
}

async fn serve_socket(arguments: Arguments) -> Result<()> {
    let (path, volumes) = (
        &arguments.socket,
        Arc::new(Volumes::new(arguments.mount_point)),
    );
    if path
        .symlink_metadata()
        .is_ok_and(|metadata| metadata.file_type().is_socket())
    {
        std::fs::remove_file(path).with_context(|| format!("cannot replace {path:?}"))?;
    }
    let controller = ControllerService::new(arguments.controller, volumes.clone())?;
    let node = (arguments.node_id).map(|node_id| NodeService {
        node_id,
        volumes: volumes.clone(),
    });
    // Only the driver's own user may connect.
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
    let listener =
        UnixListener::bind(path).with_context(|| format!("cannot listen at {path:?}"))?;
    let server = tonic::transport::Server::builder()
        .add_service(IdentityServer::new(IdentityService { volumes }))
        .add_optional_service(controller.map(ControllerServer::new))
        .add_optional_service(node.map(NodeServer::new))
        .serve_with_incoming(UnixListenerStream::new(listener));
    // Every call can be repeated, so none is awaited.
    let mut termination = signal(SignalKind::terminate())?;
    tokio::select! {
        result = server => Ok(result?),
        _ = termination.recv() => Ok(()),
    }
}

fn main() -> Result<()> {
    tracing_subscriber::fmt()
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_socket(Arguments::parse()));
    runtime.shutdown_background();
    result
}
