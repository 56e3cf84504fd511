# K665: overwrites of clones were accepted beyond the free space

## Found by

An independent model-run test of trees and clones.

## Symptom

At 85%, 16 writers had about 230 MiB of overwrites of clones accepted with 181 MiB available, and then hung.

## Cause

The shard compared an overwrite with the free space, but recorded only its holes as outstanding. So all buffered overwrites were compared with the same bytes.

## Fix

Every byte that needs space is outstanding until its commit. One counter serves space and quota, so that credit can exceed a quota. While a request is in flight, a mount therefore keeps other writes of an account with a quota from spending its length.

An independent test showed that continuous overwrites then kept a write that fitted the quota waiting for as long as they ran. While a write waits for a quota, an overwrite now waits until its own mount's credit is released (`quotas/write_within_quota_finishes_beside_overwrites`).

The same test showed that a mount of 7321e86e spent that credit on new bytes again and again: 18 and 22 MiB in a quota of 5. So under a quota, overwrites are charged only once protocol version 10 is active.

## Cost

At a quota, new bytes can wait for the commit of buffered overwrites. If the reply to such a grant is lost, a quota can be exceeded by that write.

## Tests

`tests/regressions/run -m K665`, `grant_of_pending_request_is_not_spent_by_another_write` and `accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`.
