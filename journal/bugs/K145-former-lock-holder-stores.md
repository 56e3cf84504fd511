# K145: a former lock holder's stores replaced the next holder's bytes

## Found by

A model-run review of the fix of [K103](K103-former-lock-holder-writes-journal.md), with network partitions.

## Symptom

After a partition of over 30 s, a process that had lost a lock file mapped another file, and its `msync` replaced fsynced bytes.

## Cause

The fence checked the sender of a request, and a write-back has none.

## Fix

The mount records which processes have opened a mappable handle or filled pages through it. A write-back [depends on their exclusive locks](K147-former-lock-holder-appends.md), and on those of their forked children, which store to cached pages without any request. The first version missed such children. The `close` of a lost lock first writes all mappings back, so that no store outlasts the fence.

A cached write that the fence refuses now also removes its bytes from the kernel's pages.

## Cost

If a former holder, or the parent that has forked it, has a file open with `O_RDWR`, other processes' stores to it on that mount fail too.

## Tests

The `K145_*.py` scenarios and `locks/lost_lock_drops_only_changes_of_holders.py`.
