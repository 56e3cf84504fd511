//! A node's HTTP server: the status page and the Prometheus metrics.
//!
//! Invariants:
//! - Every route is a GET that changes nothing. There is no authentication, so the server listens
//!   on loopback by default and serves no file data, and only names that every user may list.
//! - The page is static. It inserts names as text nodes, and its policy forbids inline scripts.
//! - Requests cost the map leader at most one status call per [`STATUS_LIFETIME`].

mod connections;
mod metrics;
mod public_paths;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use shinglefs_node::Node;
use shinglefs_node::admin::ListZoneMaps;
use shinglefs_protocol::activity::{ActivitySummary, GetActivitySummary};
use shinglefs_protocol::cluster::{ClusterStatus, GetClusterStatus};
use shinglefs_protocol::{GroupId, NodeId};
use shinglefs_routing::ClusterClient;
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::admin::{Connector, call_node};
use crate::config::format_hex_id;
use crate::status::json::{encode_failure, encode_status};

const CLUSTER_TIMEOUT: Duration = Duration::from_secs(4);
const STATUS_LIFETIME: Duration = Duration::from_secs(1);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const ASSETS: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("page.html")),
    ("/page.css", "text/css", include_str!("page.css")),
    ("/page.js", "text/javascript", include_str!("page.js")),
    ("/cards.js", "text/javascript", include_str!("cards.js")),
    ("/dom.js", "text/javascript", include_str!("dom.js")),
    ("/nodes.js", "text/javascript", include_str!("nodes.js")),
];

type StatusResult = Result<Arc<(ClusterStatus, ActivitySummary)>, String>;

struct Server {
    id: NodeId,
    node: Arc<Node>,
    connector: Connector,
    cached_status: Mutex<Option<(Instant, StatusResult)>>,
    public_paths: Mutex<public_paths::PublicPaths>,
}

impl Server {
    async fn wait_for_client(&self) -> Result<ClusterClient> {
        let result = timeout(CLUSTER_TIMEOUT, self.node.wait_for_client()).await;
        (result.ok()).with_context(|| format!("{} has not joined a cluster", self.id))
    }

    async fn get_status(&self) -> StatusResult {
        let mut cache = self.cached_status.lock().await;
        if let Some((_, result)) = cache
            .as_ref()
            .filter(|(time, _)| time.elapsed() < STATUS_LIFETIME)
        {
            return result.clone();
        }
        let result = self
            .fetch_status()
            .await
            .map(Arc::new)
            .map_err(|error| format!("{error:#}"));
        *cache = Some((Instant::now(), result.clone()));
        result
    }

    async fn fetch_status(&self) -> Result<(ClusterStatus, ActivitySummary)> {
        let calls = async {
            let cluster = self.node.wait_for_client().await;
            tokio::try_join!(
                cluster.call_map_leader(&GetClusterStatus),
                cluster.call_map_leader(&GetActivitySummary)
            )
        };
        let Ok(result) = timeout(CLUSTER_TIMEOUT, calls).await else {
            return Err(self.connector.diagnose_timeout(CLUSTER_TIMEOUT).await);
        };
        let ((status, mut activity), cluster) = (result?, self.wait_for_client().await?);
        let mut paths = self.public_paths.lock().await;
        paths.replace_paths(&cluster, &mut activity.bursts).await;
        Ok((status, activity))
    }
}

fn encode_page_status((status, activity): &(ClusterStatus, ActivitySummary)) -> Value {
    let bursts = activity.bursts.iter().map(|burst| {
        json!({
            "directory": burst.path,
            "size_bytes": burst.size_bytes,
            "duration_seconds": burst.duration.as_secs_f64(),
            "age_seconds": burst.age.as_secs_f64(),
            "slowest_part": burst.longest_wait.map(|wait| wait.describe_in(&status.map)),
        })
    });
    let mut value = encode_status(status);
    value["bursts"] = bursts.collect();
    let slot_indexes = status.slot_indexes.iter();
    value["slot_indexes"] =
        (slot_indexes.map(|(drive, &index)| (format_hex_id(drive.0), index))).collect();
    value
}

/// Returns only if `address` cannot be bound.
pub async fn serve_http(
    address: &str,
    id: NodeId,
    node: Arc<Node>,
    connector: Connector,
) -> Result<()> {
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let server = Arc::new(Server {
        id,
        node,
        connector,
        cached_status: Mutex::default(),
        public_paths: Mutex::default(),
    });
    let mut router = Router::new()
        .route("/status.json", get(serve_status))
        .route("/zones/{node}", get(serve_zone_maps))
        .route("/metrics", get(serve_metrics));
    for (path, content_type, body) in ASSETS {
        router = router.route(
            path,
            get(move || async move { ([(CONTENT_TYPE, content_type)], body) }),
        );
    }
    let router = router.layer(map_response(add_headers)).with_state(server);
    tracing::info!(address, "serving the status page and metrics");
    connections::serve_connections(listener, router).await
}

async fn add_headers(response: Response) -> Response {
    let headers = [
        (
            CONTENT_SECURITY_POLICY,
            "default-src 'self'; frame-ancestors 'none'",
        ),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    (headers, response).into_response()
}

async fn serve_status(State(server): State<Arc<Server>>) -> Json<Value> {
    let mut value = match server.get_status().await {
        Ok(status) => encode_page_status(&status),
        Err(reason) => encode_failure(&anyhow::anyhow!(reason)),
    };
    value["serving_node"] = json!(server.id);
    Json(value)
}

async fn serve_zone_maps(State(server): State<Arc<Server>>, Path(node): Path<u32>) -> Response {
    let call = async {
        call_node(
            &server.wait_for_client().await?,
            NodeId(node),
            &ListZoneMaps,
        )
        .await
    };
    let zone_maps = match call.await {
        Ok(zone_maps) => zone_maps,
        Err(error) => return (StatusCode::BAD_GATEWAY, format!("{error:#}")).into_response(),
    };
    let drives = zone_maps.into_iter().map(|(description, zones)| {
        json!({
            "path": description.name,
            "drive": description.drive.as_ref().ok().map(|drive| format_hex_id(drive.0)),
            "error": description.drive.err(),
            "zones": zones,
        })
    });
    Json(drives.collect::<Value>()).into_response()
}

async fn serve_metrics(State(server): State<Arc<Server>>) -> Response {
    let node = &server.node;
    let groups = node.replica_host().list_statuses();
    let leads_map = (groups.iter())
        .any(|status| status.group == GroupId::ClusterMap && status.leader == Some(server.id));
    let snapshot = metrics::Snapshot {
        node: server.id,
        drives: node.storage().list_reports(),
        scrub: node.maintenance().get_scrub_status(),
        groups,
        credentials_expiry_time: server.connector.network.get_info().expiry_time,
        cluster: if leads_map {
            server.get_status().await.ok()
        } else {
            None
        },
    };
    (
        [(CONTENT_TYPE, METRICS_CONTENT_TYPE)],
        metrics::encode_metrics(snapshot),
    )
        .into_response()
}
