//! Peers that violate the wire format.

use std::time::Duration;

use bytes::BufMut;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::version::VersionRange;
use shinglefs_protocol::{Error, Role, codec};
use shinglefs_rpc::{MAX_BODY_BYTES, MAX_PAYLOAD_BYTES, Network};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;

use crate::fixture::*;

const REQUEST_KIND: u16 = 1;
const RESPONSE_KIND: u16 = 2;

/// Returns the preamble of a process that knows no active version.
fn encode_preamble(min_version: u16, max_version: u16) -> Vec<u8> {
    let versions = [max_version, min_version, 0].map(u16::to_le_bytes);
    [b"SHGRPC", versions.as_flattened()].concat()
}

fn encode_own_preamble() -> Vec<u8> {
    let supported = VersionRange::get_supported();
    encode_preamble(supported.min, supported.max)
}

/// Returns a preamble and a header with call id 0 and method 1.
fn encode_header(kind: u16, body_bytes: usize, payload_bytes: usize) -> Vec<u8> {
    let mut bytes = encode_own_preamble();
    bytes.put_u64_le(0);
    bytes.put_u16_le(1);
    bytes.put_u16_le(kind);
    bytes.put_u16_le(u16::MAX);
    bytes.put_u32_le(0);
    bytes.put_u16_le(0);
    bytes.put_u32_le(body_bytes as u32);
    bytes.put_u32_le(payload_bytes as u32);
    bytes
}

fn encode_echo(kind: u16) -> Vec<u8> {
    let body = codec::encode(&Echo(70_000));
    [
        &encode_header(kind, body.len(), 3),
        &body,
        b"abc".as_slice(),
    ]
    .concat()
}

fn mutate_bytes(mut bytes: Vec<u8>, seed: u64) -> Vec<u8> {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    for _ in 0..generator.random_range(1..4) {
        let index = generator.random_range(0..bytes.len());
        match generator.random_range(0..8) {
            0 => bytes.truncate(index + 1),
            1 => bytes.insert(index, generator.random()),
            2 => bytes.extend_from_within(index..),
            _ => bytes[index] = generator.random(),
        }
    }
    bytes
}

/// Returns what the server sends until it closes the connection or `wait` has elapsed.
async fn send_to_server(fixture: &Fixture, input: &[u8], wait: Duration) -> Vec<u8> {
    let host = fixture.network.create_host("raw", Role::Client);
    let mut stream = host.connect(&fixture.address).await.unwrap().stream;
    stream.write_all(input).await.unwrap();
    let mut output = Vec::new();
    let _ = tokio::time::timeout(wait, stream.read_to_end(&mut output)).await;
    output
}

/// Calls a server that has `role`, sends `output` and then stays connected.
async fn call_raw_server(fixture: &Fixture, role: Role, output: &[u8]) -> Result<u64, Error> {
    let mut listener = fixture
        .network
        .create_host("raw", role)
        .listen("raw:1")
        .await
        .unwrap();
    let address = listener.local_address();
    let client = shinglefs_rpc::RpcClient::new(fixture.network.create_host("client", Role::Client));
    let (result, _stream) = tokio::join!(client.call(&address, &Echo(0), TIMEOUT), async {
        let mut stream = listener.accept().await.unwrap().await.unwrap().stream;
        stream.write_all(output).await.unwrap();
        stream
    });
    result
}

#[tokio::test(start_paused = true)]
async fn server_matches_documented_wire_format() {
    let fixture = Fixture::start(1).await;
    let output = send_to_server(&fixture, &encode_echo(REQUEST_KIND), TIMEOUT).await;
    assert_eq!(output, encode_echo(RESPONSE_KIND));
}

#[tokio::test(start_paused = true)]
async fn server_disconnects_invalid_or_stalled_peer() {
    let fixture = Fixture::start(1).await;
    for (input, expected_seconds) in [
        (b"GET / HTTP/1.1\r\n".to_vec(), 0),
        (encode_preamble(999, 999), 0),
        (encode_header(REQUEST_KIND, MAX_BODY_BYTES + 1, 0), 0),
        (encode_header(REQUEST_KIND, 0, MAX_PAYLOAD_BYTES + 1), 0),
        (
            encode_header(REQUEST_KIND, u32::MAX as usize, u32::MAX as usize),
            0,
        ),
        (encode_header(RESPONSE_KIND, 0, 0), 0),
        (encode_header(9, 0, 0), 0),
        (Vec::new(), 10),
        (encode_header(REQUEST_KIND, 1, MAX_PAYLOAD_BYTES), 60),
    ] {
        let start_time = Instant::now();
        let output = send_to_server(&fixture, &input, 10 * TIMEOUT).await;
        assert_eq!(output, encode_own_preamble());
        assert_eq!(
            start_time.elapsed().as_secs(),
            expected_seconds,
            "input={input:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn client_reports_why_it_refuses_server() {
    let fixture = Fixture::start(1).await;
    for (role, output, expected) in [
        (
            Role::Admin,
            encode_echo(RESPONSE_KIND),
            "the server has role Admin, expected Node",
        ),
        (
            Role::Node,
            encode_preamble(998, 999),
            "the peer supports protocol version 998 to 999, and this",
        ),
        (
            Role::Node,
            b"SHGRPC\x08\x00".to_vec(),
            "the peer supports protocol version 8, and this",
        ),
        (
            Role::Node,
            b"HTTP/1.1 400".to_vec(),
            "the peer is not a shinglefs process",
        ),
        (
            Role::Node,
            encode_header(RESPONSE_KIND, 0, 1 << 30),
            "payload_bytes=1073741824",
        ),
        (Role::Node, encode_echo(REQUEST_KIND), "expected a response"),
    ] {
        let error = call_raw_server(&fixture, role, &output).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true, unhandled_panic = "shutdown_runtime")]
async fn server_answers_valid_calls_after_mutated_requests() {
    let fixture = Fixture::start(1).await;
    for seed in 0..3000 {
        let input = mutate_bytes(encode_echo(REQUEST_KIND), seed);
        let output = send_to_server(&fixture, &input, Duration::from_millis(5)).await;
        assert!(output.starts_with(&encode_own_preamble()), "seed={seed}");
        let result = fixture
            .client
            .call(&fixture.address, &Echo(seed), TIMEOUT)
            .await;
        assert_eq!(result, Ok(seed));
    }
}

#[tokio::test(start_paused = true, unhandled_panic = "shutdown_runtime")]
async fn client_returns_result_for_mutated_responses() {
    let fixture = Fixture::start(1).await;
    let mut error_count = 0;
    for seed in 0..3000 {
        let output = mutate_bytes(encode_echo(RESPONSE_KIND), seed);
        error_count += usize::from(
            call_raw_server(&fixture, Role::Node, &output)
                .await
                .is_err(),
        );
    }
    assert!(
        (1..3000).contains(&error_count),
        "error_count={error_count}"
    );
}
