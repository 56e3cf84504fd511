# K114: `set-shards` gave a shard two Raft groups

## Found by
A model-run test of the operator's procedures, which killed the first planned voter just after its initialization.

## Symptom
The shard was planned again and got files. The node then returned and started the first group, and all of those files gave `ENOENT`.

## Cause
The map leader assumed that a plan with a lost member could never start. Both groups began in term 0, so nothing told them apart.

## Fix
A new plan raises the shard's entry in `min_terms` by 4,096 in the same command, and the group starts in that term from a restored initial state.
The fence of [K10](K10-recovery-erases-data.md) then deletes the first group. A shard that is added to a restored map starts in the map's term, so it repeats no id of a forgotten shard either.

## Cost
0.1% of a shard's terms for each abandoned plan.

## Tests
`group_of_an_abandoned_plan_deletes_itself`.
