# `copy_file_range` and `sendfile` end at a stale size

Fixed for a copy that sends a request. Open for one that sends none.

## Found by

An independent model-run test of tree commands.

## Symptom

Another mount appended to an open source. Both calls reported the end at 2 of 5 MiB.

## Cause

The kernel limits both to its own size, without the `GETATTR` that a `read` sends there.

## Fix

A `COPY_FILE_RANGE` that reaches that size raises it, so the next call continues. So does [the fill of the last page](K616-mapping-misses-remote-extension.md), which is the last request of `sendfile` and `splice`.

## Cost

A query of the attributes for each, usually from the mount's leases. Cold reads of 600 small files took 1.9 and 2.5 s, against 2.1 and 2.2 s without it (development builds on a loaded host).

## What remains

A copy that starts at the old size, or a `sendfile` whose last page is cached, sends no request. So the kernel must have the size before any other mount's `stat` returns it.
Each commit that extends a file would wait for all mounts that have it open, and 30 s for a dead one. Readers hold no lease that could carry this, and one of 1,500 would stall a log's writer. Not built.
Even that would end with the 30 s: a cut-off host would still report the old end, and its mount gets no request that it could delay or fail.

## Tests

`coherence/range_copy_follows_growing_file` fails on 7321e86e. `coherence/range_copy_at_known_end_follows_growth` shows what remains.
