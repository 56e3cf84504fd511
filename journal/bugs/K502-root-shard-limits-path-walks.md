# K502: the root's shard limits walks of whole paths (open)

## Found by

The final verification [at full size](../time-breakdown.md), which opened 19,300 files a second on 1,440 mounts while 7,300 lookups and `stat` calls were in progress.

## Cause

A mount uses its leases on directories for 400 ms after it *sent* a request to their shard. So a prompt shard gets a few requests a second from each mount. Once a reply takes 400 ms, it renews nothing, and each step of each walk is a request, which keeps the leader overloaded.

In the simulator, five threads of one mount walk four directories for 10 s:

| Round trip | Requests | For each walk |
|---|---|---|
| 2 ms | 182 | 0.08 |
| 100 ms | 231 | 0.14 |
| 200 ms | 225 | 0.19 |
| 300 ms | 230 | 0.34 |
| 500 ms | 195 | 2.78 |

That the run at full size was in this state is inferred from its calls in progress; its round trips were not recorded.

## Why a mount cannot avoid it

A step of a walk must see each rename that was acknowledged before it began. A shard acknowledges a rename 470 ms after a silent mount's last renewal, so a reply to an older request proves nothing.
If each reply takes longer, every step needs a request that was sent during it. The kernel sends one name at a time, so a mount cannot ask for the whole path either.

| Option | Assessment |
|---|---|
| Threads share one request | It divides the requests by the number of threads that wait for the same name, so a mount with one thread gains nothing |
| A longer renewal | Each directory rename beside a dead mount, and each failover's first one, waits that long |
| Followers renew leases | Five times the capacity, but a recall must then reach all voters' holders. Not built |

Sealed trees, and a descriptor of each directory, avoid the walks.

## Test

`walks_need_few_requests_however_slowly_the_shard_answers` is ignored, and fails with the last row.
