# K174: cached appends of unknown callers stalled and were split

## Found by

A model-run test of the mount.

## Symptom

Three callers outside the mount's pid namespace appended through `O_RDWR` descriptors with `O_APPEND` added by `fcntl`. Their calls stalled until an [append group](K171-cached-append-is-split.md) timed out after 3 s, and another mount's append could still split a record.

## Cause

Three causes applied after the mount had raised the kernel's size to include another mount's appends:

- That size hid the end of the call, and the next holder of the inode's lock waited for the group's commit.
- A fill waited for that commit with the page locked that the record's second part needed.
- The raised size could equal the end of the first part, which ended the group too early.

A trace of the requests and the callers' kernel stacks showed a fourth. After its reply, Linux 7.3 locks the page of the first part again. A reader's fill of that page ended above the client's cached size, and so waited for the group.
Another mount had committed those bytes, but every query of the size waited for the group too. On a loaded host, that stalled 7 of 32 runs of the release c6e99a02, and 14 of 96 runs of later debug builds, with a split record in one.

## Fix

A request whose caller holds the inode's lock ends the group. A read of committed bytes does not wait for an open group. A size that the mount may have set does not count as the end of the call.

A read that waits only for an open group asks the shard for the size every 20 ms. With that, 152 of 152 runs of debug builds passed, 8 at a time on a loaded host.

## Failed attempts

The fix of K276 was suspected of the fourth cause. Without its second invalidation, one of 16 runs still stalled.

## Why it stays open

`SEEK_END` can still wait 3 s, as by the source can a rename of the file; no record is split then. `SEEK_END` holds the inode's lock, but its `GETATTR` is the same request as that of a read at the end of the file, which can arrive between the parts of a record.
The mount's own wait for the lock is queued behind it.

The fill of the fourth cause still waits 3 s if other mounts do not extend the file to the end of that page: in 5 of 16 runs without another appender, and in 4 of 8 on c6e99a02. An append that commits right after that timeout can split the record.
Those bytes are not determined before the commit. An answer with the group's bytes could be wrong as in K197, and was not tried.

## Cost

Up to 50 requests a second for each read that waits for an open group.

## Tests

`read_of_remote_append_does_not_wait_for_open_group` in the simulator, and the `K174` scenarios. Of those, `seek_waits_for_append_group` is expected to fail, and `fill_waits_for_append_group` in some runs.
