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

## First fix

A request whose caller holds the inode's lock ends the group. A read of committed bytes does not wait for an open group. A size that the mount may have set does not count as the end of the call.

A read that waits only for an open group asks the shard for the size every 20 ms. With that, 152 of 152 runs of debug builds passed, 8 at a time on a loaded host.

## Failed attempts

The fix of K276 was suspected of the fourth cause. Without its second invalidation, one of 16 runs still stalled.

That fix left two stalls of 3 s, with a possible split after each: `SEEK_END`, whose `GETATTR` equals that of a read between two parts, and a fill of bytes that only the group's commit determines.
Range leases added a third, by the source: a recall of `Append` waited for the group, while the fill before the next part waited behind the recalling request.

## Fix

All of these were waits for a commit that in turn waited for the record's next part. The groups and their timeout are gone. Each part commits by itself, under the [`Record` lease](K4-append-is-split.md).

## The last stall

`page_read_does_not_wait_for_record` still failed in one of 27 runs. With its limit lowered from 2.9 to 0.5 s, it showed 49 stalls of 1.0 s in 100 s, so a failure was three in a row.
In the kernel's stacks, an invalidation slept for the page that the write in progress had locked. The mount [detects that](../last-page.md#the-page-that-a-write-has-locked-k352-k197) by its own thread's `wchan`.
But it named that thread as it names a caller, and so not at all in the `/proc` of an outer pid namespace. Each such write then waited for the timeout.

The mount now finds its threads through `/proc/thread-self`. That also serves the waits of a change of size, and the handoff of the inode's lock.
In `coherence/padded_records_do_not_stall`, the fifth fastest of 30 writes on such a mount took 1,002 ms on 3efab005.

## Tests

The `K174` scenarios, and `appended_records` in the simulator.
