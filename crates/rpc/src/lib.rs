//! Framed, multiplexed and mutually authenticated RPC.
//!
//! An [`RpcClient`] calls the handlers of a [`Router`] that an [`RpcServer`] serves. Both run over
//! any [`Network`]: [`TlsNetwork`] in production, [`MemoryNetwork`] in tests.
//! A call is sent at most once; retries are the caller's decision.

mod admission;
mod client;
mod credentials;
mod frame;
mod link;
mod link_fault;
mod memory;
mod network;
mod notice;
mod ping;
mod read_buffer;
mod relay;
mod requester;
mod router;
mod saturation;
mod server;
mod socket;
mod tls;
mod versions;

pub use client::RpcClient;
pub use credentials::{Authority, CertificateInfo, Credentials, CredentialsError};
pub use frame::{MAX_BODY_BYTES, MAX_PAYLOAD_BYTES};
pub use link::Link;
pub use link_fault::SetLinkFault;
pub use memory::{MemoryHost, MemoryNetwork};
pub use network::{CertificateSerial, Connection, Handshake, Listener, Network, Peer, Stream};
pub use notice::NoticeSender;
pub use requester::{call_for_requester, get_requester, inherit_requester, run_for_requester};
pub use router::{Handle, HandleWithPayload, Router};
pub use saturation::LinkDirection;
pub use server::RpcServer;
pub use tls::{Encryption, TlsNetwork};
pub use versions::VersionPolicy;
