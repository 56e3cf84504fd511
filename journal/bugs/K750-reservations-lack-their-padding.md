# K750: reservations took the last available byte, and their writes found no segment

## Found by

The simulator's test of the space account, with two shards on 12 drives of 64 zones. Of about 60 new seeds, four stalled in a write to a reserved range, and three ended about one segment above the limit.

## Cause

The available bytes are exact only to padding and partly written segments, so the last 5% are granted only against writable segments. But the zones of unwritten reservations are writable too, so beside a large reservation that rule limited nothing. Its writes then added padding and tails for which no space remained.

## Fix

The reserve grows with each shard's reserved bytes, by 1/32 of them and up to one segment. That space returns as they are written. All seven seeds then passed, and 40 new ones.

A limit on what a shard grants before the others know of it was written first, for the excess of one segment, and was dropped untested. It would not have ended the stalls, and slows writers near the limit.

## Cost

While bytes are reserved, `statfs` shows that much less.

## Limits

A single `fallocate` of all available bytes gets that space only from the zone of each drive that is kept for partly written segments, which suffices in `reservation_of_all_available_bytes_commits`. Many short, scattered writes can add more padding than 1/32, and then depend on the cleaner.

## Tests

`accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`, with the seeds 124 and 414.

## Concurrent reservations

An independent test showed that concurrent calls on four shards still reserve about three segments too many, in one round of nine: 442 of 416 MiB, where 7321e86e reserved 522.

The excess arises because each summary renews a shard's share before it has the other shards' latest grants, and reservations use up a share at once. Such a delayed feedback stays within the limit only if a share is at most a quarter of the present one.

| Attempt | Result in that scenario, of 416 MiB |
|---|---|
| None | 394 MiB in ten rounds, then 442 MiB and a write that waited for a deletion |
| A shard's reserved bytes reduce its share, down to a quarter (14de6ed8) | No excess in 25 rounds, but `ENOSPC` at 314 to 362 MiB, and rounds of 3 to 7 s instead of 1.9 s |
| Also, a waiting reservation spends no spare credit, which leaves its waiter behind | The same |

With the smaller share, all shards wait at once, and concurrent large reservations counted each other, so all were refused.

The smaller share is now kept, and a large reservation is refused only for the requests of lower shards. It waits for those with an earlier ticket, and a refused one stops waiting, so no cycle forms. The scenario `K750` passes. The cost is 0.6 s for each `fallocate` above a quarter of its shard's share.

`concurrent_reservations_stay_within_available_bytes` and `exactly_one_of_exclusive_reservations_is_granted_for_any_tickets` check the two rules.
