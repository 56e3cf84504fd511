# K901: the writes of an expired session took reserved space

## Found by

An independent model-run test of space and quotas.

## Symptom

A mount with 78 MiB of buffered writes was cut off for over 30 s, and another mount reserved 93% of the space. The first then committed, and the writes into the reserved range hung.

## Cause

Credit ends with its session, but buffered writes outlive it. The next session reported their credit, and the shard took it as granted.

## Fix

`OpenSession` declares that credit. The session gets no stripe until the bytes pass the check of a new write, or can take no promised byte: nothing is promised, or they fit into half of the writable segments beyond all promises. Without those two cases, a few buffered bytes would wait on every full cluster.

A mount also spends spare credit on reserved ranges, so the reservations of its open files are subtracted. A check of each file's ranges would be exact, but needs a request for each file, and a way to cancel the stripes in flight.

## What remains

If the space is gone, that mount's `fsync` waits for a deletion, and its further writes on that shard get `ENOSPC`. No design avoids all three of these:

| Outcome | Why it was not chosen |
|---|---|
| The credit stays | A shard cannot tell a silent mount from a dead one, so each dead mount would keep up to 2 GiB on each shard forever |
| The writes are dropped with `ENOSPC` | It loses accepted bytes that a deletion would save |
| They wait | Chosen |

A new leader of the shard does not know that a session waits, and lets it write.

The subtraction also applies to a reserved file that the mount only reads, so its writes to other files then take that space. `space/expired_reader_takes_no_reserved_space` shows it. No fix was tried.

## Cost

A field of protocol version 10, so the fix takes effect with `upgrade finalize`.

## Tests

`tests/regressions/run -m K901`, whose marker is only for the wait, and `writes_of_an_expired_session_take_only_unreserved_space`.
