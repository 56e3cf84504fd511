# RPC transport

## Problem

Every stored byte crosses the transport 1.25 times (8+2 coding), so its CPU time per GB is a large
part of the write path. The goal was about 1 CPU s/GB for both ends with TLS. The same connections
carry long polls and appends that wait for their predecessor, and the simulator must run all of it
deterministically.

All numbers come from `cargo run --release -p shinglefs-rpc --example measure_rpc`: loopback, both
ends in one 8-thread runtime, 1 s per row, on a 32-core AMD EPYC virtual machine that was compiling
other code (load average 3 to 6). Ranges cover three runs, alternated between variants.

## Result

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

Not built:

- rustls's unbuffered API would need our own stream adapter and handshake loop to save at most the
  copy out of the read buffer, which is in cache.
- Exporting the session keys to our own record layer or to kernel TLS would remove more copies, but
  makes us responsible for nonces and key updates. It is the next step if TLS limits a node.

The authenticate-only mode shows what is left to gain: about 0.5 CPU s/GB. It is negotiated by ALPN
inside the handshake, so a peer cannot downgrade a process that did not ask for it.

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
