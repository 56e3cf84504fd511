//! Applies revocations and renewed credentials to a running node or mount.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use shinglefs_routing::ClusterClient;
use shinglefs_rpc::{CertificateSerial, Credentials, TlsNetwork};
use tokio::time::sleep;

const RENEWAL_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub fn apply_revocations(serials: &BTreeSet<u64>, network: &TlsNetwork) {
    network.set_revoked_serials(serials.iter().copied().map(CertificateSerial).collect());
}

/// Keeps the network's revocation list equal to the cluster map's. Never returns.
pub async fn follow_revocations(cluster: ClusterClient, network: TlsNetwork) {
    let mut maps = cluster.watch_map();
    loop {
        apply_revocations(&maps.borrow_and_update().revoked_serials, &network);
        maps.changed().await.expect("`cluster` owns the sender");
    }
}

/// Switches `network` to the credentials at `path` whenever they are renewed. Never returns.
pub async fn follow_renewals(path: PathBuf, network: TlsNetwork) {
    let mut last_error = None;
    loop {
        sleep(RENEWAL_POLL_INTERVAL).await;
        let (path, network) = (path.clone(), network.clone());
        let reload = move || {
            let credentials = Credentials::load(&path)?;
            let serial = credentials.get_info().peer.serial;
            if serial != network.get_info().peer.serial {
                network.replace_credentials(&credentials)?;
                tracing::info!(%serial, "loaded renewed credentials");
            }
            anyhow::Ok(())
        };
        let result = tokio::task::spawn_blocking(reload)
            .await
            .expect("a panic aborts");
        let error = result.err().map(|error| error.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            tracing::error!(error, "continuing with the previous credentials");
        }
        last_error = error;
    }
}
