# Block format and encoding

## Problem

Every byte that reaches an application must have passed a check computed by its writer, also after
a decode (I9). A drive must also be able to scrub a parity block alone. Encoding is on the
checkpoint's critical path.

## Checksums

| Option | Result |
|---|---|
| One CRC per block, outside the code | Rejected by analysis: nothing checks a decoded block |
| One CRC inside the coded bytes | Rejected by analysis: a CRC is linear, so the XOR of valid blocks can carry a valid CRC, and a block decoded from a wrong neighbour can pass |
| Checksums in the metadata | Rejected by analysis: 8 bytes per block is 6 KB for a 3 MB file, against a budget of 256 bytes |
| xxh3 inside the code, CRC-32C outside | Chosen. Costs 16 bytes per block (0.4%) |

The identity enters the CRC as an XOR with the hash seed, so the CRC is one call on contiguous bytes.

## Decoding

The obvious order verifies the k sources, decodes, and verifies the result. The first step adds
nothing: the result's hash decides anyway, and a source with valid checksums can still be wrong. So
the decoder verifies only the result, and tries the other subsets of k columns (at most k more) if it
fails. That is one hash per block instead of k+1, and one code path for missing, corrupt and wrong
sources. All 240 decode plans are built once. Rebuilding parity must verify all k data blocks, and
runs at half the speed of rebuilding data.

## Measurements

`cargo run --release -p shinglefs-erasure --example throughput`, one core of a shared 32-vCPU AMD EPYC
VM (load average 3), 8+2, GB/s of input. "Copy" allocates eight cells and copies the input into them.
These are single runs, encoding one codeword at a time.

| Cell | Copy | Encode | Extract | Rebuild data | Rebuild parity | Encode, default glibc malloc | Copy, default glibc malloc |
|---|---|---|---|---|---|---|---|
| 4 KiB | 59.5 | 9.7 | 22.3 | 32.3 | 17.0 | 9.5 | 65.7 |
| 128 KiB | 53.3 | 10.7 | 25.5 | 40.6 | 19.7 | 1.5 | 2.3 |
| 1 MiB | 38.5 | 4.6 | 23.5 | 25.2 | 12.8 | 1.2 | 1.8 |
| 8 MiB | 12.4 | 4.3 | 21.3 | 13.0 | 6.3 | 1.1 | 1.7 |

**The allocator matters more than the arithmetic.** glibc returns freed cells to the kernel, so each
stripe faults its pages in again, and encoding is 4 to 7 times slower. The first five columns use
`MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=4000000000`. A mount needs an allocator that
retains freed memory.

**Tile height.** The encoder builds this many blocks of one cell before it moves to the next cell.
Three runs each, the four variants running at the same time:

| Blocks per tile | 128 KiB cells | 1 MiB cells | 8 MiB cells |
|---|---|---|---|
| 1 | 11.1, 10.9, 10.7 | 4.1, 4.2, 5.0 | 3.4, 3.8, 4.3 |
| 4 | 10.9, 11.0, 8.6 | 4.1, 4.9, 5.9 | 3.6, 4.1, 5.0 |
| 8 (chosen) | 11.1, 10.8, 10.3 | 7.0, 5.9, 8.2 | 5.3, 5.2, 6.0 |
| 32 | 10.6, 10.4, 10.2 | 3.8, 6.3, 3.6 | 3.6, 5.3, 5.7 |

The evidence is weak: the plain copy varied between 4 and 14 GB/s in the same runs, and was fastest
in the runs with 8 blocks. No tile height was better than 8, and it costs nothing on small cells.
