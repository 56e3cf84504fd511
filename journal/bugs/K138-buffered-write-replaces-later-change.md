# K138: a buffered write replaced a later store, hole or truncation

## Found by

A model-run check of recorded histories.

## Symptom

Without a fault, a write that was buffered for 2 s replaced another mount's later, synced change: stores to a mapping, a hole, a truncation above the committed size, or a write with an old modification time.

## Cause

Only writes and shrinking truncations could replace a buffered write, and writes were compared by modification times, which users can set.

## Fix

A hole and a growing truncation replace the write, and writes are compared by the times at which their mounts accepted them. After stores, the page stays and the writer gets `ESTALE`. Omitting its bytes silently would lose data there, because a page repeats old bytes around its stores.

For a write to a part of a page, a commit of mapped pages also logs the ranges in which they differ from their bases. A write that overlaps one of those gets `ESTALE` too.

## Failed attempts

`ESTALE` after a growing truncation failed a correct program on a healthy cluster: `mappings/concurrent_truncations_do_not_stall`.

`ESTALE` for any written-back range that a write covers failed ranks with disjoint, unaligned ranges, which a model-run review found. A write-back omits the bytes of a write in progress, so the rest of its page may have no store. See `mappings/disjoint_stores_and_writes_succeed`.

Two fixes for a write that fits into a gap of joined ranges were run. Each passed `mappings/write_keeps_later_scattered_store`, but dropped the write of a correct program, so neither was kept:

| Attempt | A write beside the stores | `msync` of 16 MiB of small integers |
|---|---|---|
| None | Commits | 0.5 s |
| `ESTALE` for any overlap with a joined range | `ESTALE`, between 32 stores to its page | 0.5 s |
| Exact ranges, without a limit | `EIO` in 3 of 3 runs, before 4 MiB of those integers | 8.3 s |

## Cost

`ESTALE` for an unlocked write to a page that another mount then stores to. Each write-back is compared with its base, and logs up to 16 ranges for 64 KiB.

## Why it stays open

A store that repeats a byte's value leaves the same page as a store beside that byte, and the kernel reports only the page. So no mount can tell whether a write to a part of that page must yield. An error for each such overlap was the first fix of K39, and it failed writers of disjoint slices (`mappings/late_write_survives_disjoint_store`).

Above 16 ranges, the nearest ones are joined, and a write that fits into one of their gaps still commits. A bitmap of the stores would be exact, and would add up to an eighth of the mapped data to the log. It has not been tried.

## Tests

`coherence/buffered_write_keeps_later_change` and `mappings/partial_page_write_keeps_later_store`. `mappings/write_keeps_later_store_of_old_value` and `mappings/write_keeps_later_scattered_store` are expected to fail.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). A fill beside an `O_RDWR` descriptor recalls the other mount's write, which thereby commits before any store.
