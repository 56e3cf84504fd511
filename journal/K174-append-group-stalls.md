# K174: cached appends of unknown callers stalled and were split

## Found by

A model-run test of the mount.

## Symptom

Three callers outside the mount's pid namespace appended through `O_RDWR` descriptors with `O_APPEND` added by `fcntl`. Their calls stalled until an [append group](K171-cached-append-is-split.md) timed out after 3 s, and another mount's append could still split a record.

## Cause

There were three, each after the mount had raised the kernel's size to include another mount's appends:

- That size hid the end of the call, and the next holder of the inode's lock waited for the group's commit.
- A fill waited for that commit with the page locked that the record's second part needed.
- The raised size could equal the end of the first part, which ended the group too early.

## Fix

A request whose caller holds the inode's lock ends the group. A read of committed bytes does not wait for an open group. A size that the mount may have set does not count as the end of the call.

## Why it stays open

`SEEK_END` can still wait 3 s, as by the source can a rename of the file; no record is split then. `SEEK_END` holds the inode's lock, but its `GETATTR` is the same request as that of a read at the end of the file, which can arrive between the parts of a record.
The mount's own wait for the lock is queued behind it.

The appenders of `K174_append_group_stalls` also stalled in 14 of 96 runs of debug builds, and a record was split in one, so that scenario is expected to fail in some runs. The cause is not known, and may be the fix of K276. Without its second invalidation, one of 16 runs still stalled.

## Cost

None.

## Tests

The `K174` scenarios, of which `seek_waits_for_append_group` is expected to fail.
