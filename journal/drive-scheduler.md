# Drive scheduler

## Problem

One drive serves checkpoint bursts, readers, the cleaner, repair and scrub. A seek costs as much as 2.4 MB of transfer, so a share of
bytes or of requests says little about who uses the drive. The checkpoint should finish quickly while p99 read latency stays under 1 s.

## Design

Start-time fair queuing over measured drive time, in two levels. With one flat set of weights, the share of writes would fall each time
another class became active; two levels keep it at 75%. The cost of a batch is charged after it ran, so the scheduler needs no model of
the drive and works unchanged at any `--scale`. Repair is paced by a token bucket, not by a sliding window, which would let it use its
3 s at once and then stop for 7 s. The flat weights and the window were rejected by this reasoning and never built.

## Write share and transfer size

Scale model on simulated time, so the figures are exact for the one seed that was run: one drive, S = 64, Poisson reads of 3 MB at half
of the drive's time, and 100 bursts of ten 8 MiB cells, 20 s apart, each followed by a finish. The program is
`crates/storage/examples/drive_benchmark.rs`. Each row changes one constant (`GROUP_WEIGHTS`, or the divisor of `max_transfer_bytes`).

| Variant | Burst, median / worst | Read, p99 / worst |
|---|---|---|
| **Writes 75%, transfers of 16 MiB** | 664 / 689 ms | 365 / 653 ms |
| Writes 50% | 928 / 1,000 ms | 244 / 563 ms |
| Strict write priority | 484 / 509 ms | 408 / 618 ms |
| Transfers of 8 MiB | 734 / 759 ms | 376 / 683 ms |
| Transfers of 64 MiB (32 MiB in effect: four appends are in flight) | 605 / 631 ms | 342 / 561 ms |

Strict priority is 27% faster and costs these readers little, because the burst is short. It was not chosen: a read waits for the whole
burst, so sustained writes would starve readers and the cleaner. With 75%, a burst of 6 s on an idle drive took 8.05 s beside two
saturating readers, whose slowest read took 508 ms (`write_burst_takes_three_quarters_of_drive_and_delays_reads_little`).

The guess that smaller transfers lower read latency was wrong for this load. Each switch between classes costs a seek, the burst lasts
longer, and the backlog of reads grows with it. Larger transfers were better on both counts. The limit stays at 16 MiB because it applies
to every class: a 64 MiB repair or cleaner transfer would hold a small `fsync` for 335 ms, and one batch could use up the slack of the
repair cap. [checkpoint-path.md](checkpoint-path.md#writes-first) has the later trials on a cluster: a larger limit for
writes lost, and strict priority for the first 650 ms won.

## Timer resolution in the timing model

tokio's timers fire on 1 ms ticks. With a plain sleep for each command, 1,000 contiguous 4 KiB writes took 1,012 ms of simulated time,
against 32.5 ms in the model. The emulator now keeps a virtual busy-until time and lets a back-to-back command recover its
predecessor's lateness; the same writes take 33 ms. Credit is never given after an idle gap, or a lone command would beat the model.

## Thread hops on tmpfs

A drive file's commands run on a blocking thread, two hops for a durable append. On tmpfs nothing waits for a device, so commands of up
to 128 KiB run on the caller's thread. Three alternating runs on a loaded 32-core machine:

| | Serial durable 4 KiB append | 8 MiB appends |
|---|---|---|
| Always on a blocking thread | 160, 167, 166 µs | 1.75, 1.77, 1.67 GB/s |
| Small commands inline | 9.7, 8.7, 8.6 µs | 1.90, 1.78, 1.91 GB/s |

`dd` wrote 1.9, 1.5 and 1.8 GB/s to the same tmpfs, so large appends are at the kernel's limit for one file.

## Checks of the tests

Removing the flush at the end of a batch fails the crash test and two others. Removing the epoch check fails the hand-over test.
