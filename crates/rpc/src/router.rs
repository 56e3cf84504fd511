//! The table from method numbers to handlers.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use shinglefs_protocol::{Error, Request, Result, Role, TrafficClass, codec};

use crate::frame::{Frame, FrameKind};
use crate::{NoticeSender, VersionPolicy};

type Handler =
    dyn Fn(&[u8], Bytes, NoticeSender) -> Result<BoxFuture<'static, Result<Frame>>> + Send + Sync;

pub(crate) struct Route {
    pub request_name: &'static str,
    role: Role,
    pub traffic_class: TrafficClass,
    pub is_point_read: bool,
    /// Takes the body and the payload of a request.
    pub handler: Box<Handler>,
}

/// Handlers by method number.
///
/// A handler is called in the order in which a connection's requests arrive, and must not block.
/// The future that it returns runs as a task of its own; that of a point read only once it waits.
#[derive(Default)]
pub struct Router {
    pub(crate) routes: BTreeMap<u16, Route>,
    pub(crate) version_policy: VersionPolicy,
}

impl Router {
    pub fn new() -> Self {
        Self::default()
    }

    /// Makes the server refuse the callers that lack the active version of `policy`.
    pub fn set_version_policy(&mut self, policy: VersionPolicy) {
        self.version_policy = policy;
    }

    /// Registers the handler of `R`. Panics if `R::METHOD` already has one.
    pub fn add<R: Request>(&mut self, handler: impl Handle<R>) {
        self.add_with_payload::<R>(move |request, _| {
            handler(request).map_ok(|response| (response, Vec::new()))
        });
    }

    /// Like [`Self::add`], for a handler that receives and returns a payload.
    pub fn add_with_payload<R: Request>(&mut self, handler: impl HandleWithPayload<R>) {
        self.add_with_notices(move |request: R, payload, _| handler(request, payload));
    }

    /// Like [`Self::add_with_payload`], for a handler that can report that it is blocked.
    pub fn add_with_notices<R: Request, F>(
        &mut self,
        handler: impl Fn(R, Bytes, NoticeSender) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<(R::Response, Vec<Bytes>)>> + Send + 'static,
    {
        let request_name = std::any::type_name::<R>();
        let handler = Box::new(move |body: &[u8], payload, notices| {
            let response = handler(codec::decode(body)?, payload, notices).map(|result| {
                let (response, payload) = result?;
                Frame::encode(R::METHOD, FrameKind::Response, &response, payload)
            });
            Ok(response.boxed())
        });
        let route = Route {
            request_name,
            role: R::ROLE,
            traffic_class: R::TRAFFIC_CLASS,
            is_point_read: R::IS_POINT_READ,
            handler,
        };
        self.insert_route(R::METHOD, route);
    }

    fn insert_route(&mut self, method: u16, route: Route) {
        let request_name = route.request_name;
        if let Some(existing) = self.routes.insert(method, route) {
            panic!(
                "method {method} is registered for both {} and {request_name}",
                existing.request_name
            );
        }
    }

    /// Makes the routes that are registered so far return the error of `check` while it fails.
    pub fn add_precondition(
        &mut self,
        check: impl Fn() -> Result<()> + Clone + Send + Sync + 'static,
    ) {
        for (method, mut route) in std::mem::take(&mut self.routes) {
            let (check, handler) = (check.clone(), route.handler);
            route.handler = Box::new(move |body, payload, notices| {
                check().and_then(|()| handler(body, payload, notices))
            });
            self.routes.insert(method, route);
        }
    }

    /// Returns the route of `method` if a peer with `role` may call it.
    pub(crate) fn authorize_call(&self, method: u16, role: Role) -> Result<&Route> {
        let route = self
            .routes
            .get(&method)
            .ok_or_else(|| Error::InvalidRequest {
                reason: format!("method {method} has no handler on this node"),
            })?;
        if role < route.role {
            return Err(Error::Unauthorized {
                method,
                required: route.role,
                actual: role,
            });
        }
        Ok(route)
    }
}

/// Any `Fn(R) -> impl Future<Output = Result<R::Response>>`.
///
/// Naming the future as an associated type lets callers write `router.add::<R>(...)`.
pub trait Handle<R: Request>: Fn(R) -> Self::Future + Send + Sync + 'static {
    type Future: Future<Output = Result<R::Response>> + Send + 'static;
}

impl<R: Request, H, F> Handle<R> for H
where
    H: Fn(R) -> F + Send + Sync + 'static,
    F: Future<Output = Result<R::Response>> + Send + 'static,
{
    type Future = F;
}

/// Any `Fn(R, Bytes) -> impl Future<Output = Result<(R::Response, Vec<Bytes>)>>`.
pub trait HandleWithPayload<R: Request>:
    Fn(R, Bytes) -> Self::Future + Send + Sync + 'static
{
    type Future: Future<Output = Result<(R::Response, Vec<Bytes>)>> + Send + 'static;
}

impl<R: Request, H, F> HandleWithPayload<R> for H
where
    H: Fn(R, Bytes) -> F + Send + Sync + 'static,
    F: Future<Output = Result<(R::Response, Vec<Bytes>)>> + Send + 'static,
{
    type Future = F;
}
