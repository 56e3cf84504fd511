//! Delays, loses or blocks the traffic of a node whose link is emulated.
//!
//! Connections of administrators are exempt, so that they can end a fault.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Error, Result, Role, define_requests};
use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use crate::Stream;

/// A higher loss is a partition.
const MAX_LOSS_PERCENT: u8 = 90;
const MAX_DELAY: Duration = Duration::from_secs(60);
/// How often a blocked connection checks whether its partition has ended.
const PARTITION_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Like a TCP window, this limits the bytes that a delay holds.
const MAX_DELAYED_BYTES: usize = 16 << 20;
const READ_BYTES: usize = 16 << 10;

/// Replaces the faults of a node's emulated link, until the node restarts. The default has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SetLinkFault {
    /// Delays the requests that the node receives. On all nodes, it lengthens every round trip alike.
    pub request_delay: Duration,
    /// Delays the requests and the responses that the node receives.
    pub delay: Duration,
    /// The kernel drops this share of the packets that the node receives.
    pub loss_percent: u8,
    /// Blocks both directions between the node and the peers that have these roles.
    pub blocked_roles: Vec<Role>,
    /// Blocks them only in the first half of each period.
    pub period: Option<Duration>,
}

define_requests! {
    905: SetLinkFault => (), Admin, Control;
}

/// The current faults of a link, and when they were set.
pub(crate) struct LinkFaults(RwLock<(SetLinkFault, Instant)>);

impl LinkFaults {
    pub fn new() -> Self {
        Self(RwLock::new((SetLinkFault::default(), Instant::now())))
    }

    pub fn set_fault(&self, fault: SetLinkFault) -> Result<()> {
        if fault.loss_percent > MAX_LOSS_PERCENT
            || fault.delay.max(fault.request_delay) > MAX_DELAY
            || fault.period.is_some_and(|period| period.is_zero())
        {
            return Err(Error::InvalidRequest {
                reason: format!(
                    "{fault:?}: expected a loss of at most {MAX_LOSS_PERCENT}%, delays of at most \
                     {MAX_DELAY:?} and a positive period"
                ),
            });
        }
        tracing::warn!(?fault, "set the fault of an emulated link");
        *self.0.write() = (fault, Instant::now());
        Ok(())
    }
}

/// One connection on a link that may get faults.
pub(crate) struct FaultyStream {
    stream: Box<dyn Stream>,
    /// A duplicate of the socket beneath `stream`.
    socket: OwnedFd,
    faults: Arc<LinkFaults>,
    peer_role: Role,
    is_accepted: bool,
    /// That of the filter which `socket` has.
    loss_percent: u8,
    /// The results of reads of `stream`, with their delivery times. An empty one is the end.
    delayed_reads: VecDeque<(Instant, io::Result<Bytes>)>,
    delayed_bytes: usize,
    read_timer: Pin<Box<Sleep>>,
    write_timer: Pin<Box<Sleep>>,
}

impl FaultyStream {
    pub fn new(
        stream: Box<dyn Stream>,
        socket: OwnedFd,
        faults: Arc<LinkFaults>,
        peer_role: Role,
        is_accepted: bool,
    ) -> Self {
        Self {
            stream,
            socket,
            faults,
            peer_role,
            is_accepted,
            loss_percent: 0,
            delayed_reads: VecDeque::new(),
            delayed_bytes: 0,
            read_timer: Box::pin(sleep(Duration::ZERO)),
            write_timer: Box::pin(sleep(Duration::ZERO)),
        }
    }

    /// Gives the socket the current loss. Returns the delay of reads, or `None` during a partition.
    fn apply_faults(&mut self) -> io::Result<Option<Duration>> {
        let (fault, start_time) = &*self.faults.0.read();
        if std::mem::replace(&mut self.loss_percent, fault.loss_percent) != fault.loss_percent {
            SockRef::from(&self.socket).attach_filter(&create_loss_filter(fault.loss_percent))?;
        }
        let is_active = |period| start_time.elapsed().div_duration_f64(period).fract() < 0.5;
        let is_blocked =
            fault.blocked_roles.contains(&self.peer_role) && fault.period.is_none_or(is_active);
        Ok((!is_blocked).then(|| fault.delay + fault.request_delay * u32::from(self.is_accepted)))
    }

    /// Moves the bytes that have arrived to `delayed_reads`.
    fn receive_bytes(&mut self, context: &mut Context<'_>, delay: Duration) {
        let has_bytes = |(_, result): &(_, io::Result<Bytes>)| {
            result.as_ref().is_ok_and(|bytes| !bytes.is_empty())
        };
        let mut storage = [0; READ_BYTES];
        while self.delayed_bytes < MAX_DELAYED_BYTES
            && self.delayed_reads.back().is_none_or(has_bytes)
        {
            let mut buffer = ReadBuf::new(&mut storage);
            let Poll::Ready(result) = Pin::new(&mut self.stream).poll_read(context, &mut buffer)
            else {
                return;
            };
            self.delayed_bytes += buffer.filled().len();
            let result = result.map(|()| Bytes::copy_from_slice(buffer.filled()));
            self.delayed_reads
                .push_back((Instant::now() + delay, result));
        }
    }

    fn poll_writable(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.apply_faults()?.is_none() {
            let deadline = Instant::now() + PARTITION_POLL_INTERVAL;
            ready!(poll_deadline(&mut self.write_timer, deadline, context));
        }
        Poll::Ready(Ok(()))
    }
}

fn poll_deadline(
    timer: &mut Pin<Box<Sleep>>,
    deadline: Instant,
    context: &mut Context<'_>,
) -> Poll<()> {
    timer.as_mut().reset(deadline);
    timer.as_mut().poll(context)
}

/// Returns a classic BPF program that drops a packet if a random number is below a threshold.
fn create_loss_filter(loss_percent: u8) -> [SockFilter; 4] {
    use libc::{BPF_ABS, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET, BPF_W, SKF_AD_OFF, SKF_AD_RANDOM};
    let threshold = u32::MAX / 100 * u32::from(loss_percent);
    [
        (
            BPF_LD | BPF_W | BPF_ABS,
            0,
            (SKF_AD_OFF + SKF_AD_RANDOM) as u32,
        ),
        (BPF_JMP | BPF_JGE, 1, threshold),
        (BPF_RET, 0, 0),
        (BPF_RET, 0, u32::MAX),
    ]
    .map(|(code, skipped_count, operand)| SockFilter::new(code as u16, skipped_count, 0, operand))
}

impl AsyncRead for FaultyStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let delay = loop {
            if let Some(delay) = self.apply_faults()? {
                break delay;
            }
            let deadline = Instant::now() + PARTITION_POLL_INTERVAL;
            ready!(poll_deadline(&mut self.read_timer, deadline, context));
        };
        if delay.is_zero() && self.delayed_reads.is_empty() {
            return Pin::new(&mut self.stream).poll_read(context, output);
        }
        self.receive_bytes(context, delay);
        let Some(&(delivery_time, _)) = self.delayed_reads.front() else {
            return Poll::Pending;
        };
        if delivery_time > Instant::now() {
            ready!(poll_deadline(&mut self.read_timer, delivery_time, context));
        }
        let mut bytes = self.delayed_reads.pop_front().expect("it has a front").1?;
        let head = bytes.split_to(bytes.len().min(output.remaining()));
        output.put_slice(&head);
        self.delayed_bytes -= head.len();
        if !bytes.is_empty() {
            self.delayed_reads.push_front((delivery_time, Ok(bytes)));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for FaultyStream {
    crate::define_poll_write!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_writable(context))?;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
