//! Measures RPC over loopback TCP and the cost of MessagePack. CPU time covers both ends.
//!
//! Run it with `cargo run --release -p shinglefs-rpc --example measure_rpc`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use shinglefs_environment::Environment;
use shinglefs_protocol::{Role, codec, define_requests};
use shinglefs_rpc::{
    Authority, Credentials, Encryption, Network, Router, RpcClient, RpcServer, TlsNetwork,
};
use tokio::task::JoinSet;

const RUN_DURATION: Duration = Duration::from_secs(1);
/// Payloads cycle through a buffer that exceeds the per-core caches.
const SOURCE_BYTES: usize = 256 << 20;

/// Returns the length of its payload.
#[derive(Serialize, Deserialize)]
struct Upload;

define_requests! { 1: Upload => usize, Client, Bulk; }

struct Workload {
    payload_bytes: usize,
    connection_count: usize,
    /// Concurrent calls per connection.
    queue_depth: usize,
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let environment = Environment::from_system();
    let credentials = Authority::create("example", &environment)?.issue_credentials(
        "node",
        Role::Node,
        Credentials::DEFAULT_VALIDITY,
        &environment,
    )?;
    let source: Bytes = (0..SOURCE_BYTES).map(|index| index as u8).collect();
    for (payload_bytes, connection_count, queue_depth) in [
        (1 << 20, 1, 4),
        (1 << 20, 4, 4),
        (8 << 20, 1, 4),
        (128, 1, 1),
        (128, 1, 64),
    ] {
        for encryption in [Encryption::Enabled, Encryption::AuthenticateOnly] {
            print!(
                "{payload_bytes:>7} B x {connection_count} connections x {queue_depth:>2} calls, {:<16}",
                format!("{encryption:?}")
            );
            let workload = Workload {
                payload_bytes,
                connection_count,
                queue_depth,
            };
            measure_calls(
                TlsNetwork::new(&credentials, encryption)?,
                workload,
                &source,
            )
            .await?;
        }
    }
    measure_codec(1);
    measure_codec(1000);
    Ok(())
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

async fn measure_calls(
    network: TlsNetwork,
    workload: Workload,
    source: &Bytes,
) -> std::io::Result<()> {
    let Workload {
        payload_bytes,
        connection_count,
        queue_depth,
    } = workload;
    let mut router = Router::new();
    router.add_with_payload::<Upload>(|_, payload| async move { Ok((payload.len(), Vec::new())) });
    let server = RpcServer::start(network.listen("127.0.0.1:0").await?, router);
    let (start_time, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
    let mut callers = JoinSet::new();
    for _ in 0..connection_count {
        let client = RpcClient::new(Arc::new(network.clone()));
        for _ in 0..queue_depth {
            let (client, address, source) =
                (client.clone(), server.local_address(), source.clone());
            let first_offset = callers.len() * (SOURCE_BYTES / 16);
            callers.spawn(async move {
                let mut call_count = 0;
                while start_time.elapsed() < RUN_DURATION {
                    let offset = (first_offset + call_count * payload_bytes) % SOURCE_BYTES;
                    let payload = vec![source.slice(offset..offset + payload_bytes)];
                    let call =
                        client.call_with_payload(&address, &Upload, payload, 10 * RUN_DURATION);
                    assert_eq!(call.await, Ok((payload_bytes, Bytes::new())));
                    call_count += 1;
                }
                call_count
            });
        }
    }
    let call_count = callers.join_all().await.iter().sum::<usize>() as f64;
    let (seconds, cpu_seconds) = (
        start_time.elapsed().as_secs_f64(),
        get_cpu_seconds() - start_cpu_seconds,
    );
    let gigabytes = call_count * payload_bytes as f64 / 1e9;
    println!(
        " {:5.2} GB/s {:6.2} CPU s/GB {:7.0} calls/s {:7.1} CPU us/call",
        gigabytes / seconds,
        cpu_seconds / gigabytes,
        call_count / seconds,
        cpu_seconds / call_count * 1e6
    );
    Ok(())
}

/// Resembles an entry of a directory listing.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    name: String,
    role: Role,
    attributes: [u64; 8],
}

fn measure_codec(entry_count: usize) {
    let entry = Entry {
        name: "model-00017-of-00512.distcp".to_owned(),
        role: Role::Client,
        attributes: [1 << 40, 3_660_000, 0o644, 1000, 1000, 1 << 60, 1 << 60, 1],
    };
    let message = vec![entry; entry_count];
    let encoded = codec::encode(&message);
    let measure_nanoseconds = |operation: &dyn Fn()| {
        const TOTAL_ENTRY_COUNT: usize = 1_000_000;
        let start_time = Instant::now();
        (0..TOTAL_ENTRY_COUNT / entry_count).for_each(|_| operation());
        start_time.elapsed().as_nanos() / TOTAL_ENTRY_COUNT as u128
    };
    let encode_ns = measure_nanoseconds(&|| drop(black_box(codec::encode(black_box(&message)))));
    let decode_ns = measure_nanoseconds(&|| {
        black_box(codec::decode::<Vec<Entry>>(black_box(&encoded)).expect("it was just encoded"));
    });
    println!(
        "MessagePack, {entry_count} entries in {} B: encode {encode_ns} ns, decode {decode_ns} ns per entry",
        encoded.len()
    );
}
