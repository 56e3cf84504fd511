# Log structure

## Problem

A host-managed zone accepts only appends, and a drive keeps at most 128 zones open. The filesystem must offer
overwrite, fsync of a few bytes and 8+2 coding on top of that, and survive any two failures right after an fsync.

## Options

Only the chosen design was built. The others were rejected by reasoning from published designs, not by measurement.

| Option | Known from | Why not |
|---|---|---|
| Fixed-size stripes, with partial parity logged elsewhere | RAIZN | A second log, more open zones, and recovery that must merge the two |
| Fixed-size stripes, padded on fsync | ZapRAID | At 8 MiB cells an fsync of one byte would write 80 MiB |
| A private set of zones for each file | | 512 ranks need 5,120 open zones, and a 234 MB file fills 11% of its set |
| Replicate everything, encode after sealing | Azure, Tectonic | 4.25 bytes written per byte: a 120 GB checkpoint becomes 360 GB on the critical path |
| Stripes of variable height in shared segments | | Chosen |

With variable height, an fsync closes a short stripe that has its own parity. Block i of all columns is always one codeword,
so decode, rebuild and scrub need no stripe boundaries and no write hole exists. Replication is kept for the one case where it wins:
a flush smaller than a cell costs 3 seeks at 1+2 and 10 at 8+2.

## Decisions inside that design

**An extent names its stripe.** It stores the stripe's first block and cell height, and an offset into the concatenated cells.
The alternative, one extent for each cell, has the same 32 bytes per extent and needs eight times as many for a large file.

**Binding a zone does no I/O.** The header is written with the first append. A durable bind would put a seek and a flush, 16 ms
plus queueing behind readers, on ten drives before the first byte of a checkpoint. It is not needed: a restart ends every open segment of
that drive anyway, so a lost binding and a finished zone both just refuse the next append. A new segment costs one Raft commit.

**A commit needs the current lease, with no exception.** Extents below the committed length of a sealed segment would be safe to accept.
Accepting them would let a sealed segment gain live bytes while it is cleaned, so the writer instead keeps a segment leased until its durable stripes are committed.

**The shard assigns session ids.** With ids chosen by the mount, a late duplicate of the opening request could revive an expired session,
and a late duplicate of a mutation could then run a second time.

**A keep-alive states the term for which it is complete.** The first draft ended a new leader's grace period at any keep-alive from each session. A keep-alive that was
built before the old leader's last `open` and resent to the new leader would omit that handle, and an unlinked open file would be deleted. This was found by reasoning before the code ran.
