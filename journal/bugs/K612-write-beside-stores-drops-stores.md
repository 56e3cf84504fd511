# K612: A write beside stores drops a page, or loses its own bytes

## Found by

An independent model-run test with recorded histories. K766, the silent form, was found by a model during the fix.

## Symptom

Two mounts stored to disjoint bytes, and one also wrote to those pages. Within 20 s, a page was dropped with `ESTALE`. Without the other mount's commit, one store could instead undo the rest of a write, although `fsync` succeeded (K766).

## Cause

The kernel copies a cached write into its pages, and unlocks them, while the write still waits for its lease.

1. The page is dropped and filled again without the write's bytes, and gets a store inside the write's range. Its write-back follows the write, but had the old page as its base. A merge took the mount's own write for another mount's conflicting change. Without a merge, the whole old page replaced the write.
2. The page is written back with the write's bytes. Those were committed as stores, and conflicted with the stores of the mount whose lease the write was recalling.

## Fix

1. The base of a page that lacks a buffered write includes that write, and the write-back commits only the changed bytes in its range.
2. A cached write takes over its range of each write-back that is not yet being committed, and of each merge (`write/copied_writes.rs`). Reads return those bytes and flushes wait for them. If the write fails, they become refused stores.

The first guess was that only the second cause existed. Deferring the write-backs that follow the request left the failure at 5 s. Also deferring the earlier ones left it at 4 to 15 s in 5 of 5 runs. A trace of four of those showed the first cause in each. With both fixes the load ran for its 75 s.

Omitting the bytes instead of deferring them was rejected: a fill would lack them, and the write takes its newer bytes from that fill's base.

## Cost

A `close`, unlock or `rename` waits for a concurrent write that has taken over stores of that file.

The second cause remains if the writing thread gets no CPU between its copy and its request for as long as a commit takes. That is reported with `ESTALE`.

## Tests

`mappings/write_beside_stores_fails`, `mappings/waiting_write_drops_no_remote_store` and `mappings/store_to_reread_page_keeps_cached_write` (K766).
