# 4,096 locks outlive their `close`

## Found by

An independent model-run test of limits.

## Symptom

After the last `close` of a descriptor with 4,096 locks, another mount's lock was refused for over 30 s.

## Cause

The mount released each range with its own commit, and the shard waits only 5 s for an announced close.

## Fix

One request releases all consecutive ranges of an owner and handle, with the gaps between them. A descriptor's own locks have one owner, so they take one commit.

## Cost

None.

## Tests

`locks/close_returns_before_many_locks_end` and `close_releases_consecutive_ranges_of_its_handle_with_one_request`.
