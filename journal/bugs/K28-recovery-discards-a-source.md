# K28: a connection reset made a recovery discard intact replicas

## Found by
A model-run test of the operator's procedures, with a proxy that reset one connection to each surviving replica.

## Symptom
`metadata recover --accept-loss` replaced both survivors with the hourly copy and exited with 0, although the plan had named a replica. 1,000 of 1,000 fsynced files were lost.

## Cause
The planner took any error for an unreadable source. `--accept-loss` planned again, and accepted whatever loss resulted.

## Fix
- Only proven damage skips a source: a bad hash, record, snapshot or block. The plan names each such source. Other errors are retried, and then fail the command.
- A transient drive error fails the search for copies. It used to hide a copy, which the next refresh could delete as incomplete.
- A download must reach the log position that was planned.
- The run that displays a plan leaves its positions in every node's Raft log, also if it restores no group, and `--accept-loss` refuses a further group or an older position.
  Without a displayed plan, it refuses to skip a more recent source. A token on the command line would have broken the documented procedure.

## Failed attempts

A node with a hung data drive first counted as silent, so the command advised naming it as destroyed. A model-run test found that. The command now asks to be repeated.

A plan that was only in memory did not outlive a restart of all nodes, and an empty one counted as none.

## Cost
An unreachable source fails the command after 8 s. The log has a new record, `DisplayedPlan`.

## Tests
`connection_resets_never_discard_a_surviving_replica` and `loss_above_the_displayed_plan_is_refused` in the simulator; the regression scenario `K28`.
