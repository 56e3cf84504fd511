//! Bounds the memory that a server's requests and responses occupy.
//!
//! Invariants:
//! - Each method has its own budgets, so slow handlers of one method (long polls) never exclude
//!   the request of another method that completes them.
//! - A request that exceeds a budget pauses its connection, which pushes back on the sender. The
//!   pause is at most `ADMISSION_TIMEOUT`; after that the connection refuses the method's requests
//!   at once until one fits. A handler that waits for a later frame therefore cannot deadlock.
//! - A request's reservation covers a small response too. A large response needs its own
//!   reservation and is replaced by an error if a peer does not read fast enough.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::{Error, Result, TrafficClass};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Router;
use crate::frame::{Header, MAX_BODY_BYTES, MAX_PAYLOAD_BYTES};

const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// Charged to each request for its task and for a response of up to this size.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;

#[derive(Clone, Copy)]
struct Limits {
    connection_bytes: usize,
    server_bytes: usize,
}

const CONTROL_LIMITS: Limits = Limits {
    connection_bytes: 64 << 20,
    server_bytes: 256 << 20,
};
const BULK_LIMITS: Limits = Limits {
    connection_bytes: 256 << 20,
    server_bytes: 2 << 30,
};
const RESPONSE_LIMITS: Limits = Limits {
    connection_bytes: 512 << 20,
    server_bytes: 2 << 30,
};

const _: () = assert!(
    MAX_BODY_BYTES + MAX_PAYLOAD_BYTES + REQUEST_OVERHEAD_BYTES <= CONTROL_LIMITS.connection_bytes
);

/// Bytes taken from a connection's budget and from the server's. Dropping it returns them.
pub(crate) struct Reservation {
    _permits: [OwnedSemaphorePermit; 2],
}

/// A budget that all connections share.
struct SharedBudget {
    server: Arc<Semaphore>,
    connection_bytes: usize,
}

impl SharedBudget {
    fn new(limits: Limits) -> Self {
        Self {
            server: Arc::new(Semaphore::new(limits.server_bytes)),
            connection_bytes: limits.connection_bytes,
        }
    }

    fn create_connection_budget(&self) -> Budget {
        Budget {
            connection: Arc::new(Semaphore::new(self.connection_bytes)),
            server: self.server.clone(),
        }
    }
}

/// One connection's share of a [`SharedBudget`].
#[derive(Clone)]
pub(crate) struct Budget {
    connection: Arc<Semaphore>,
    server: Arc<Semaphore>,
}

impl Budget {
    fn try_reserve(&self, size_bytes: usize) -> Option<Reservation> {
        let acquire = |budget: &Arc<Semaphore>| {
            budget
                .clone()
                .try_acquire_many_owned(size_bytes as u32)
                .ok()
        };
        Some(Reservation {
            _permits: [acquire(&self.connection)?, acquire(&self.server)?],
        })
    }

    async fn reserve(&self, size_bytes: usize) -> Reservation {
        let acquire = async |budget: Arc<Semaphore>| {
            let permit = budget.acquire_many_owned(size_bytes as u32).await;
            permit.expect("budgets are never closed")
        };
        let connection_permit = acquire(self.connection.clone()).await;
        Reservation {
            _permits: [connection_permit, acquire(self.server.clone()).await],
        }
    }

    /// Returns the reservation to hold until the response with `header` is sent.
    pub fn admit_response(&self, header: &Header, request: Reservation) -> Result<Reservation> {
        if header.content_bytes() <= REQUEST_OVERHEAD_BYTES {
            return Ok(request);
        }
        let reservation = self.try_reserve(header.content_bytes() + REQUEST_OVERHEAD_BYTES);
        reservation.ok_or_else(|| create_overload_error("unsent responses", header))
    }
}

pub(crate) struct ServerBudgets {
    requests: BTreeMap<u16, SharedBudget>,
    responses: SharedBudget,
}

impl ServerBudgets {
    pub fn new(router: &Router) -> Self {
        let requests = router.routes.iter().map(|(&method, route)| {
            let limits = match route.traffic_class {
                TrafficClass::Control => CONTROL_LIMITS,
                TrafficClass::Bulk => BULK_LIMITS,
            };
            (method, SharedBudget::new(limits))
        });
        Self {
            requests: requests.collect(),
            responses: SharedBudget::new(RESPONSE_LIMITS),
        }
    }
}

struct MethodBudget {
    budget: Budget,
    is_refusing: bool,
}

pub(crate) struct ConnectionBudgets<'a> {
    server: &'a ServerBudgets,
    requests: BTreeMap<u16, MethodBudget>,
    pub responses: Budget,
}

impl<'a> ConnectionBudgets<'a> {
    pub fn new(server: &'a ServerBudgets) -> Self {
        Self {
            server,
            requests: BTreeMap::new(),
            responses: server.responses.create_connection_budget(),
        }
    }

    /// Reserves memory for the request with `header`, whose method must have a route.
    pub async fn admit_request(&mut self, header: &Header) -> Result<Reservation> {
        let method = self
            .requests
            .entry(header.method)
            .or_insert_with(|| MethodBudget {
                budget: self.server.requests[&header.method].create_connection_budget(),
                is_refusing: false,
            });
        let size_bytes = header.content_bytes() + REQUEST_OVERHEAD_BYTES;
        let mut reservation = method.budget.try_reserve(size_bytes);
        if reservation.is_none() && !method.is_refusing {
            let reserve = method.budget.reserve(size_bytes);
            reservation = tokio::time::timeout(ADMISSION_TIMEOUT, reserve).await.ok();
        }
        method.is_refusing = reservation.is_none();
        reservation.ok_or_else(|| create_overload_error("requests in flight", header))
    }
}

fn create_overload_error(budget_name: &str, header: &Header) -> Error {
    Error::Unavailable {
        reason: format!(
            "{} bytes of method {} exceed the server's remaining budget for {budget_name}",
            header.content_bytes(),
            header.method
        ),
    }
}
