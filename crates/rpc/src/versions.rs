//! Decides which peers a process may talk to. It does not translate messages.
//!
//! Each end of a connection first sends `MAGIC`, the highest and the lowest protocol version of its
//! binary, and the active version that it knows or 0, as little-endian u16. That never changes.
//!
//! Invariants:
//! - Both ends of a connection have a version in common, and support the later of their active versions.
//! - A server executes no request of a caller that lacks the active version, also if the connection is
//!   older than the activation or belongs to a relay.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::version::VersionRange;
use shinglefs_protocol::{Error, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;

use crate::Stream;
use crate::frame::create_protocol_error;

const MAGIC: [u8; 6] = *b"SHGRPC";
/// Earlier releases send only their one version after `MAGIC`.
const FIRST_RANGE_VERSION: u16 = 9;

/// A shared handle to the supported versions of a process, and the active version that it knows.
#[derive(Clone)]
pub struct VersionPolicy(Arc<PolicyState>);

struct PolicyState {
    supported: VersionRange,
    active_version: AtomicU16,
    old_request_time: Mutex<Option<Instant>>,
    /// Each retry fails in the same way, and is not logged again.
    last_logged_refusal: Mutex<String>,
}

/// What one end of a connection has sent.
#[derive(Clone, Copy)]
pub(crate) struct VersionOffer {
    supported: VersionRange,
    active_version: u16,
}

impl Default for VersionPolicy {
    fn default() -> Self {
        Self::new(VersionRange::get_supported())
    }
}

impl VersionPolicy {
    pub fn new(supported: VersionRange) -> Self {
        Self(Arc::new(PolicyState {
            supported,
            active_version: AtomicU16::new(0),
            old_request_time: Mutex::default(),
            last_logged_refusal: Mutex::default(),
        }))
    }

    pub(crate) fn get_max_version(&self) -> u16 {
        self.0.supported.max
    }

    fn get_active_version(&self) -> u16 {
        self.0.active_version.load(Ordering::Relaxed)
    }

    /// Takes the active version of a cluster map. It ignores one below the supported range, because the
    /// map's leader is about to raise that.
    pub fn raise_active_version(&self, version: u16) {
        if version >= self.0.supported.min {
            self.0.active_version.fetch_max(version, Ordering::Relaxed);
        }
    }

    /// Returns the time since the last request of a process with an older binary than this one.
    pub fn get_old_request_age(&self) -> Option<Duration> {
        self.0.old_request_time.lock().map(|time| time.elapsed())
    }

    /// Sends this end's versions, and returns the peer's if they are compatible.
    pub(crate) async fn exchange_versions(
        &self,
        stream: &mut dyn Stream,
    ) -> io::Result<VersionOffer> {
        let VersionRange { min, max } = self.0.supported;
        let versions = [max, min, self.get_active_version()].map(u16::to_le_bytes);
        let preamble = [&MAGIC, versions.as_flattened()].concat();
        stream.write_all(&preamble).await?;
        stream.flush().await?;
        let offer = read_offer(stream).await?;
        self.check_peer(offer).map(|()| offer)
    }

    pub(crate) fn check_peer(&self, peer: VersionOffer) -> io::Result<()> {
        let (own, other) = (self.0.supported, peer.supported);
        let active_version = self.get_active_version().max(peer.active_version);
        let lacks_active_version =
            |range: VersionRange| active_version > 0 && !range.contains(active_version);
        let advice = if lacks_active_version(own) || lacks_active_version(other) {
            let subject = match lacks_active_version(own) {
                true => "this process",
                false => "the peer",
            };
            format!("{subject} needs a release with the cluster's active version {active_version}")
        } else if own.min.max(other.min) > own.max.min(other.max) {
            "upgrade the older one".to_owned()
        } else {
            return Ok(());
        };
        let reason = format!(
            "the peer supports protocol version {other}, and this process version {own}; {advice}"
        );
        let mut last_refusal = self.0.last_logged_refusal.lock();
        if *last_refusal != reason {
            tracing::error!("{reason}");
            last_refusal.clone_from(&reason);
        }
        Err(io::Error::new(io::ErrorKind::Unsupported, reason))
    }

    /// `max_version` is the highest version of a request's caller, who may be behind a relay.
    pub(crate) fn admit_request(&self, max_version: u16) -> Result<()> {
        if max_version >= self.get_max_version() {
            return Ok(());
        }
        *self.0.old_request_time.lock() = Some(Instant::now());
        let active_version = self.get_active_version();
        if max_version >= active_version.max(self.0.supported.min) {
            return Ok(());
        }
        Err(Error::Unavailable {
            reason: format!(
                "the caller supports protocol versions up to {max_version}, but this node needs \
                 version {}",
                active_version.max(self.0.supported.min)
            ),
        })
    }
}

async fn read_offer(stream: &mut dyn Stream) -> io::Result<VersionOffer> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(create_protocol_error(format!(
            "the peer is not a shinglefs process: magic is {magic:02x?}, expected {MAGIC:02x?}"
        )));
    }
    let max = stream.read_u16_le().await?;
    let (min, active_version) = match max >= FIRST_RANGE_VERSION {
        true => (stream.read_u16_le().await?, stream.read_u16_le().await?),
        false => (max, 0),
    };
    Ok(VersionOffer {
        supported: VersionRange { min, max },
        active_version,
    })
}
