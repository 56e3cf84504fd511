# RPC transport

## Problem

Every stored byte crosses the transport 1.25 times (8+2 coding), so its CPU time per GB is a large
part of the write path. The goal was about 1 CPU s/GB for both ends with TLS. The same connections
carry long polls and appends that wait for their predecessor, and the simulator must run all of it
deterministically.

All numbers come from `cargo run --release -p shinglefs-rpc --example measure_rpc`: loopback, both
ends in one 8-thread runtime, 1 s per row, on a 32-core AMD EPYC virtual machine that was compiling
other code (load average 3 to 6). Ranges cover three runs, alternated between variants.

## Result with rustls's record layer

| Workload | Encrypted | Authenticate-only |
|---|---|---|
| 1 MiB, 1 connection | 1.5-1.8 GB/s, 0.99-1.17 CPU s/GB | 2.9-3.0 GB/s, 0.49-0.51 CPU s/GB |
| 1 MiB, 4 connections | 6.4-7.4 GB/s, 0.94-1.05 CPU s/GB | 8.4-10.5 GB/s, 0.60-0.75 CPU s/GB |
| 8 MiB, 1 connection | 1.6 GB/s, 0.61-0.63 CPU s/GB | 3.6-3.9 GB/s, 0.38-0.41 CPU s/GB |
| 128 B, 1 caller | 17-20 µs per call | 15-16 µs per call |
| 128 B, 64 callers, 1 connection | 144,000-257,000 calls/s | 140,000-214,000 calls/s |

The encrypted 8 MiB row uses one core in total, so the two ends apparently took turns on one
thread. That would mean that a connection task runs for milliseconds without yielding. This is not
confirmed, and its effect on the latency of other connections is not measured.

## Framing and encoding

gRPC was not built: HTTP/2 adds its own framing and flow control to the data path. A frame is a
20-byte header, a MessagePack body and a raw payload, so file data never passes through a serializer.
Payload pieces go to one vectored write and are received into uninitialized memory.

MessagePack through serde was chosen over protobuf because messages are Rust enums and newtypes,
which protobuf would need a schema and conversions for. Appending a field with a default keeps old
records readable. A 79-byte directory entry takes 40-57 ns to encode and 116-132 ns to decode (one
run), about 1% of a small call. Protobuf was not measured.

## TLS buffers

rustls grows its receive buffer 4 KiB at a time up to one record, and buffers 64 KiB for sending.

| Socket read buffer, send limit | 1 MiB, CPU s/GB | 8 MiB, CPU s/GB |
|---|---|---|
| None, 64 KiB (library default) | 1.15-1.45 | 0.80-1.00 |
| **128 KiB, 256 KiB** | 0.99-1.17 | 0.61-0.63 |

With four connections the two were equal (0.93-1.04 and 0.94-1.05). An earlier series at 1 MiB
varied the sizes: 128/64 KiB gave 0.71-0.97, 128/256 gave 0.89-1.05, 32/256 gave 0.81-1.10 and
256/1024 gave 0.79-0.96. The ranges overlap, so the gain is attributable to having a read buffer;
the guess that a larger send limit helps was not confirmed.

The authenticate-only mode shows what is left to gain: about 0.5 CPU s/GB. It is negotiated by ALPN
inside the handshake, so a peer cannot downgrade a process that did not ask for it.

## Our own record layer

rustls copies a byte twice when it sends and three times when it receives, and allocates for each
record. Its unbuffered API still makes four of those copies, and the kernels at hand have no
`CONFIG_TLS`. So rustls now only performs the handshake and derives keys, through its
kernel-connection API, and `tls/stream.rs` frames the records. The tests run it against rustls's
record layer, key updates in both directions included.

CPU s/GB in `memmove` and AES-GCM, of mounts and nodes together, from `perf` during the checkpoint
and restore of `cpu-and-latency.md`. Zen 5 with AVX-512, a load average near 600, three runs each:

| Record layer | Checkpoint | Restore |
|---|---|---|
| rustls | 0.46-0.55 | 0.28-0.34 |
| Ours, with one copy on receipt (commit d165b43) | 0.41-0.46 | 0.23-0.27 |
| Decrypting in the caller's buffer, with ring (c470683) | 0.53-0.61 | 0.32-0.34 |
| **The same with AWS-LC** | 0.38-0.40 | 0.21-0.22 |

The last two rows also include the encoder that copies no data cell, which by itself changed nothing here.

The wrong guess was that AWS-LC has the fastest AES-GCM everywhere. A profile on Zen 3 showed its
AES-NI code, because it uses VAES only together with AVX-512. There, with all 32 vCPUs busy, the
cipher took 0.45 to 0.50 CPU s/GB at each end with AWS-LC, and 0.19 to 0.24 with ring. On Zen 5 it
took 0.07 to 0.09 with AWS-LC and about 0.15 with ring. Using ring alone was therefore wrong too,
and the library is chosen at run time.

Allocating a socket buffer for each burst kept idle connections small, but such a buffer is not in
the cache. Each thread now keeps one spare buffer for sending; the effect was not measured alone.

A review against rustls's source found no mismatch in the configuration. Three rules of its
unbuffered API shape the handshake: it must not see a record after the handshake, its input must
persist while a message is incomplete, and after an error it may be called only for the queued alert.
Unlike rustls, we send no alert for an invalid record, and accept no session ticket and no
fragmented `KeyUpdate`; our own peers send neither.

## Coalescing small frames

The writer sends everything that is queued in one write, but never waits for more. Calling
`yield_now` before each batch, on both ends, was tried to enlarge batches. It slowed a single caller
from 17-20 µs to 34-59 µs per call, and with 64 callers its 115,000-221,000 calls/s were within the
noise. It was rejected.

Lookups are batched differently, by the calls in transit; see [full-topology.md](full-topology.md#batching-point-reads).

## Backpressure

| Option | Outcome (by reasoning; the tests cover the last) |
|---|---|
| Stop reading at the limit | Deadlocks when running handlers wait for a later frame |
| Refuse at the limit | A short burst causes errors and retransmitted payloads |
| One budget for all methods | Long polls exclude the request that would complete them |
| **Budget per method; pause up to 1 s, then refuse** | Bursts see TCP backpressure, and nothing waits indefinitely |

A response's size is unknown when its request is admitted, so large responses have a separate
budget. It bounds what waits for a slow reader. Memory that a handler allocates while it runs is the
service's to bound.

## Dead connections

After a partition heals, TCP's retransmission backoff can leave a connection silent for a long time.
A connection is replaced when a call on it was abandoned and nothing has arrived for 1 s since that
call began. Cancellation counts like a timeout, because callers often apply their own. The old
connection stays open for its remaining calls: closing it would let one slow drive read fail every
other call to that node. The cost is that calls before and after a replacement can be reordered.

## The cost of encryption

Loopback with 1 MiB payloads on one connection, on a shared 32-core AMD EPYC virtual machine; CPU
time covers both ends (`cargo run --release -p shinglefs-rpc --example measure_rpc`, three runs):

| Mode | GB/s | CPU s/GB |
|---|---|---|
| Encrypted | 1.5-1.8 | 0.99-1.17 |
| Authenticate-only | 2.9-3.0 | 0.49-0.51 |

## Limits of a server

Lengths are checked before memory is allocated.

| Limit | Value | When exceeded |
|---|---|---|
| Message body | 16 MiB | The sender's call fails; a receiver closes the connection |
| Payload | 32 MiB | The same |
| Requests in flight, per control method | 64 MiB per connection, 256 MiB per server | The connection pauses for up to 1 s, then the request gets a retryable error |
| Requests in flight, per bulk method | 256 MiB per connection, 2 GiB per server | The same |
| Unsent responses above 4 KiB | 512 MiB per connection, 2 GiB per server | The response becomes a retryable error |
| Connections per server | 131,072 | The new connection is closed |
| Handshake | 5 s for the caller, 10 s for the server | The connection is closed |
| Receiving or sending one frame on a server | 60 s | The connection is closed |

Each request counts as its size plus 4 KiB. A process without the cluster's active protocol version is refused
with an error that names both versions.
