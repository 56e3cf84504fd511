//! Tests a path to a server, and the path from another server back to this one.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Address, Result, define_requests};
use tokio::time::sleep;

use crate::{Router, RpcClient, SetLinkFault};

/// Exceeds a jumbo frame.
static PADDING: [u8; 10_000] = [0; _];
const CALLBACK_TIMEOUT: Duration = Duration::from_secs(30);
/// A callback has failed once its peer has answered this many small pings in succession. So the
/// limit grows with the delays of both processes and of their link.
const SMALL_PING_COUNT: usize = 10;
const SMALL_PING_INTERVAL: Duration = Duration::from_millis(100);
const SMALL_PING_TIMEOUT: Duration = Duration::from_secs(1);

/// The response is the same bytes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ping(Bytes);

impl Ping {
    /// Returns a ping that needs packets of the maximum size in both directions.
    pub fn with_padding() -> Self {
        Self(Bytes::from_static(&PADDING))
    }
}

/// Asks a server to send a padded ping to the address, on a new connection.
#[derive(Serialize, Deserialize)]
struct RequestCallback(Address);

define_requests! {
    900: Ping => Bytes, Client, Control;
    904: RequestCallback => (), Node, Control;
}

impl RpcClient {
    /// Returns whether `peer` can connect to `own_address` and exchange large packets with it.
    /// Returns `None` if `peer` does not answer small pings either.
    pub async fn check_inbound_path(&self, peer: &Address, own_address: &Address) -> Option<bool> {
        let (rpc, request) = (self.without_relays(), RequestCallback(own_address.clone()));
        let wait_for_callback = async {
            while rpc.call(peer, &request, CALLBACK_TIMEOUT).await.is_err() {
                sleep(SMALL_PING_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_callback => Some(true),
            result = rpc.send_small_pings(peer) => result.is_ok().then_some(false),
        }
    }

    async fn send_small_pings(&self, peer: &Address) -> Result<()> {
        for _ in 0..SMALL_PING_COUNT {
            sleep(SMALL_PING_INTERVAL).await;
            (self.call(peer, &Ping::default(), SMALL_PING_TIMEOUT)).await?;
        }
        Ok(())
    }
}

impl Router {
    /// Adds the routes that test this server's link, or give it a fault.
    pub(crate) fn add_ping_routes(&mut self, rpc: RpcClient) {
        let link = rpc.get_link();
        self.add(move |fault: SetLinkFault| std::future::ready(link.set_fault(fault)));
        self.add(|Ping(padding)| async { Ok(padding) });
        self.add(move |RequestCallback(address)| {
            let (rpc, ping) = (rpc.with_new_pool(), Ping::with_padding());
            async move { rpc.call(&address, &ping, CALLBACK_TIMEOUT).await.map(drop) }
        });
    }
}
