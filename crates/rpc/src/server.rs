//! The serving side: accepts connections, authorizes requests and runs their handlers.
//!
//! Invariants:
//! - A request's role is checked and its memory is reserved before its content is read.
//! - A handler runs to completion even if its caller disconnects. Only stopping the server
//!   cancels it, which is equivalent to a crash.
//! - A peer that stops in the middle of a handshake or a frame is disconnected after a timeout,
//!   so it cannot hold reservations indefinitely.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use shinglefs_protocol::{Address, Error, Result, Role};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::{ConnectionBudgets, Reservation, ServerBudgets};
use crate::frame::{Batch, Frame, FrameKind, FrameReader, Header, create_protocol_error};
use crate::link::RateLimit;
use crate::versions::VersionOffer;
use crate::{Handshake, Listener, NoticeSender, Router, run_for_requester};

/// Two for each of as many mounts as a shard has sessions.
const MAX_CONNECTION_COUNT: usize = 131_072;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Limit of the time to receive or send one frame.
const FRAME_TIMEOUT: Duration = Duration::from_secs(60);
/// Delay after a failed accept, which usually means that file descriptors are exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const RESPONSE_QUEUE_LENGTH: usize = 1024;

/// Serves a [`Router`]. Dropping it closes the listener and all connections and cancels handlers.
pub struct RpcServer {
    address: Address,
    task: AbortOnDropHandle<()>,
}

impl RpcServer {
    pub fn start(listener: Box<dyn Listener>, router: Router) -> Self {
        let service = Arc::new(Service {
            budgets: ServerBudgets::new(&router),
            router,
        });
        Self {
            address: listener.local_address(),
            task: AbortOnDropHandle::new(tokio::spawn(accept_connections(listener, service))),
        }
    }

    pub fn local_address(&self) -> Address {
        self.address.clone()
    }

    /// Like dropping the server, but returns only when its address can be bound again.
    pub async fn stop(self) {
        self.task.abort();
        let _ = self.task.await;
    }
}

struct Service {
    router: Router,
    budgets: ServerBudgets,
}

/// A response and the reservation that is released once it is sent.
pub(crate) type QueuedResponse = (Frame, Option<Reservation>);

async fn accept_connections(mut listener: Box<dyn Listener>, service: Arc<Service>) {
    let mut connections = JoinSet::new();
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok(handshake) if connections.len() < MAX_CONNECTION_COUNT => {
                connections.spawn(serve_connection(handshake, service.clone()));
            }
            Ok(_) => tracing::warn!(MAX_CONNECTION_COUNT, "refused a connection above the limit"),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(handshake: Handshake, service: Arc<Service>) {
    let mut handlers = JoinSet::new();
    let Err(error) = run_connection(handshake, &service, &mut handlers).await;
    match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied => {
            tracing::warn!(%error, "rejected an incoming connection");
        }
        _ => tracing::debug!(%error, "incoming connection ended"),
    }
    while handlers.join_next().await.is_some() {}
}

async fn run_connection(
    handshake: Handshake,
    service: &Service,
    handlers: &mut JoinSet<()>,
) -> io::Result<Infallible> {
    let establish = async {
        let mut connection = handshake.await?;
        let policy = &service.router.version_policy;
        let offer = policy.exchange_versions(&mut *connection.stream).await;
        offer.map(|offer| (connection, offer))
    };
    let (connection, peer_versions) = timeout(HANDSHAKE_TIMEOUT, establish).await??;
    let (sender, receiver) = mpsc::channel(RESPONSE_QUEUE_LENGTH);
    let dispatcher = Dispatcher {
        router: &service.router,
        role: connection.peer.role,
        peer_versions,
        budgets: ConnectionBudgets::new(&service.budgets),
        responses: sender,
        handlers,
    };
    let link = connection.link.clone();
    connection
        .run(|reader, writer| {
            (
                dispatcher.receive_requests(FrameReader::new(reader, link.incoming)),
                send_responses(writer, link.outgoing, receiver),
            )
        })
        .await
}

/// Starts the handlers of one connection's requests.
struct Dispatcher<'a> {
    router: &'a Router,
    role: Role,
    peer_versions: VersionOffer,
    budgets: ConnectionBudgets<'a>,
    responses: mpsc::Sender<QueuedResponse>,
    handlers: &'a mut JoinSet<()>,
}

impl Dispatcher<'_> {
    async fn receive_requests(
        mut self,
        mut reader: FrameReader<impl AsyncRead + Unpin>,
    ) -> io::Result<Infallible> {
        loop {
            let header = reader.read_header().await?;
            if header.kind != FrameKind::Request {
                return Err(create_protocol_error(format!(
                    "expected a request, got {header:?}"
                )));
            }
            self.router.version_policy.check_peer(self.peer_versions)?;
            while self.handlers.try_join_next().is_some() {}
            let dispatch = self.dispatch_request(&mut reader, header);
            if let Err(refusal) = timeout(FRAME_TIMEOUT, dispatch).await?? {
                queue_response(&self.responses, &header, Err(refusal)).await;
            }
        }
    }

    /// Consumes the content of a request. The inner error refuses only this request.
    async fn dispatch_request(
        &mut self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        header: Header,
    ) -> io::Result<Result<()>> {
        let admit = async {
            self.router
                .version_policy
                .admit_request(header.max_version)?;
            let route = self.router.authorize_call(header.method, self.role)?;
            Ok::<_, Error>((route, self.budgets.admit_request(&header).await?))
        };
        let (route, reservation) = match admit.await {
            Ok(admitted) => admitted,
            Err(refusal) => return reader.skip_content(&header).await.map(|()| Err(refusal)),
        };
        let report_progress = || {
            // With a full queue, the caller receives other frames.
            if let Ok(frame) = Frame::encode(header.method, FrameKind::Progress, &(), Vec::new()) {
                let _ = self.responses.try_send((frame, None));
            }
        };
        let (body, payload) = reader.read_content(&header, report_progress).await?;
        tracing::trace!(request_type = route.request_name);
        let notices = NoticeSender::new(&self.responses, header);
        Ok((route.handler)(&body, payload, notices).map(|handler| {
            let responses = self.responses.clone();
            let budget = self.budgets.responses.clone();
            let respond = async move {
                let result = run_for_requester(header.requester, handler).await;
                let frame =
                    result.unwrap_or_else(|error| Frame::encode_error(header.method, &error));
                let admitted = budget.admit_response(&frame.header, reservation);
                queue_response(&responses, &header, admitted.map(|held| (frame, held))).await;
            };
            if !route.is_point_read {
                self.handlers.spawn(respond);
                return;
            }
            // Without a task per request, the responses to one batch leave in one write.
            let mut respond = Box::pin(respond);
            if respond.as_mut().now_or_never().is_none() {
                self.handlers.spawn(respond);
            }
        }))
    }
}

/// Queues the response to `request`, or discards it if the connection has closed.
async fn queue_response(
    responses: &mpsc::Sender<QueuedResponse>,
    request: &Header,
    response: Result<(Frame, Reservation)>,
) {
    let (mut frame, reservation) = match response {
        Ok((frame, reservation)) => (frame, Some(reservation)),
        Err(error) => (Frame::encode_error(request.method, &error), None),
    };
    frame.header.call_id = request.call_id;
    let _ = responses.send((frame, reservation)).await;
}

async fn send_responses(
    mut writer: impl AsyncWrite + Unpin,
    limit: RateLimit,
    mut responses: mpsc::Receiver<QueuedResponse>,
) -> io::Result<Infallible> {
    let mut reservations = Vec::new();
    loop {
        let mut batch = Batch::default();
        let mut next = Some(responses.recv().await.ok_or(io::ErrorKind::BrokenPipe)?);
        while let Some((frame, reservation)) = next {
            batch.push(frame);
            reservations.push(reservation);
            next = if batch.is_full() {
                None
            } else {
                responses.try_recv().ok()
            };
        }
        timeout(FRAME_TIMEOUT, batch.write_to(&mut writer, &limit)).await??;
        reservations.clear();
    }
}
