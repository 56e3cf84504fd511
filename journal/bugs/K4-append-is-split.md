# K4: another mount's appends split a large one

## Found by

A model-run test of two mounts.

## Symptom

An append of 2 MiB, or a `writev` of 300 buffers, had other records inside it.

## Cause

The kernel sends such a call as several requests, with no total length, and each was appended alone.

## Fix

The first request copies the whole record from its caller's memory and buffers it as one chunk. The later requests are compared with that copy and skipped. For `io_submit`, the mount [finds the control block](K1-rwf-append-overwrites.md), unless two different records of one call begin with the request's bytes.

That needs a known caller, and the record in the mount's memory. Every other append that may have a further request takes a `Record` lease, which excludes other mounts' changes of the file's end.
No request [marks the end of a call](../fuse-contract.md#two-limits-that-the-protocol-cannot-remove), so a recall of that lease waits until the mount has had the inode's lock. The parts commit as they come.

| Option | Result |
|---|---|
| Hold each commit until the mount has had the inode's lock | Impossible with `O_DSYNC`, whose every request must commit before its reply. It also needs 2 GiB of memory, and [deadlocks with fills](K174-append-group-stalls.md) |
| A `Write` lease from the known size on | The size may be outdated. Its recall defers the fills that the rest of the call waits for |
| An exclusive mode that implies `Append` | Other mounts' fills would wait for the call. Two calls whose buffers are mappings of each other's file would deadlock |
| A separate mode that is shared with `Map` | Chosen. Its holder overtakes the waiting requests, since the inode's lock may be held by a call that needs another lease |

## What remains

A mount that dies, or is cut off for 30 s, between the commits of two parts leaves the first part in the file, and its lease must end for others to proceed. If it returns, its remaining parts follow their appends.
Dropping those instead was rejected: the mount cannot tell them from the whole records of a logger, which would lose acknowledged lines.

A detached mount takes the inode's lock through a [private mount](../private-mount.md). Without root or a known caller's descriptor, it releases the lease 200 ms after a recall.

## Cost

One more copy and comparison of a known caller's long record.

A direct request of 256 bytes can be a part, and so can any cached one. Unknown callers that append such records on several mounts therefore take turns of at least 10 ms, and each turn costs a commit and three round trips.

## Tests

The `K4` scenarios and `appended_records` in the simulator, and those of K1 for each kind of descriptor.
