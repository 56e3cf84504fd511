# K278: buffered write hides another mount's append

## Found by

A model-run test of the clients.

## Symptom

One mount opens a file of 4 KiB, another appends 4 KiB, and the first writes at 8 KiB. It then reads the appended bytes as zeros. Through a cached descriptor, the zeros stay after `fsync` and `fstat`.

## Cause

`read_committed` used its cached extents for any range below the end of the buffered writes. It took the gap between the cached size and those writes for a hole, and the kernel cached the zeros.

## Fix

A read fetches the extents if it includes a byte beyond the cached size that no buffered write covers. `SEEK_DATA` and `SEEK_HOLE` were correct, because they commit first. So was the small read cache, which holds no holes.

## Cost

Until a write beyond the end commits, each read of the hole before it makes one request to the shard. A read of only buffered bytes makes none.

## Tests

`coherence/buffered_write_shows_remote_append`.
