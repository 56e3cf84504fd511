# A successor drops the mapped pages first

## Problem

A mappable page needs a lease, so that another mount's write drops it, and a base, so that its stores can be merged. A worker's death loses the bases, and `ReplaceSessions` ends the leases.
The successor dropped such pages in the background once it served requests. Until then they were stale ([K617](bugs/K617-mapping-misses-write-after-kill.md)) and lost stores ([K613](bugs/K613-store-after-replacement-dropped.md)).

They must go before `ReplaceSessions`. But an invalidation stops at a dirty page until its write-back is answered, and at a locked page until its fill is. The services that answer those need the sessions.

## Options

| Option | Result |
|---|---|
| Invalidate first, and stop at a page that blocks | Enough for clean mappings. A program that uses its mapping has a dirty or locked page, and all pages behind that stay |
| Split a blocked range in halves | One waiting thread for each dirty or locked page. Not built |
| Serve first, with all requests held, and replace the sessions later | The records of a serving worker must be complete, and those of locks need the reply to `ReplaceSessions`. Not built |
| Move the leases to the new session | A new log rule, which would work only after `upgrade finalize`. Not built |
| **Invalidate first, and read the kernel's queue if a page blocks** | Chosen |

## Design

Once an invalidation waits for a page, the successor reads requests without executing them.

- A write-back is acknowledged and counts as dropped, as it would have without a base. Its range is first added to the *predecessor's* records, which the next worker reads if this one is killed.
  An error reply was rejected: the kernel would fail the next `close` by itself, without the `FLUSH` that releases locks.
- A fill or a cached write names its locked pages, and the invalidation is split there.
- A truncation suspends its file's write-backs until its reply. If that file's invalidation stays blocked, the truncation fails with `EIO`, as one in progress at the crash does anyway.
- A `FORGET` is applied.
- All other requests are resent at the end. Those that had no resend flag are remembered, so they do not fail as changes with an unknown outcome.

After a drain no page has a store, so an upgrade never reads the queue.

## Cost

A dirty page whose bytes equal the committed ones now counts as dropped too. A takeover with a locked page waits 20 ms more. A truncation of a file with a dirty page can fail although it began after the crash.

## What remains

These pages are still dropped only after the first requests:

- Those behind a readahead that the kernel has not queued yet. No request names its range.
- Those that are left after 10 s. The predecessor's locks must not expire meanwhile.
- Those behind any busy page before Linux 6.9, which has no resend.

A supervisor of 7321e86e does not resend after a failed start. So a kill of the successor during these milliseconds can fail calls with `ECONNABORTED`.
