# Replicas that may have lost state

## Problem

Raft assumes that a voter never forgets a vote or an acknowledged entry. A node can return with a blank drive or with an old copy of
its drive, and cannot detect the second case. With one such node and one other failure, two leaders can share a term, or a leader can
lack a committed entry.

## Options

| Option | Assessment |
|---|---|
| Trust the drive | The model below finds a counterexample after 4,544 states. |
| Rejoin under a new id after every restart | Safe, but a restart of the whole cluster leaves no voter. |
| Require an answer from every peer | Safe, but one dead node blocks every restart. |
| **A new id for a blank drive; a poll of the peers after every restart** | Costs 0.2 s if all peers answer, and [more](bugs/K3-timeout-undoes-a-rename.md) if a peer is silent after a reboot and there is no leader. |

## The first rule was not sufficient

The first rule was: adopt the highest term among the answers, vote for no log behind the best answer, and proceed with all answers, with a
confirmed leader, or after a long timeout. It covers what the peers know when they answer. It does not cover a quorum that is still
forming and includes the lost vote or acknowledgement.

| Schedule | Added condition |
|---|---|
| A silent candidate holds the lost vote, and collects its third vote after the poll. | A term times out 2.4 s after its last quorum, checked on every response so that a paused process obeys it too. A poll without every answer must start later than that. |
| A silent leader holds the lost acknowledgement, and gets its third one after the poll. | With a silent peer and no confirmed leader, the answering peers must not have heard from a leader for the term timeout plus one round. |
| A peer answers; a candidate with the lost vote then wins with that peer's vote, loses its own drive, and answers "no such replica". | That answer counts only from the second round on. |
| The same, but the candidate returns with an old drive and answers with a low term. | Every answer counts only if the same process answered the previous round. |

The first three came from reasoning and were confirmed by the model. The fourth was found by the model, in code that had already passed the
fault tests. The model also showed that the second condition needs the answers of a round to be close in time, so a late answer is now discarded.

Keeping each peer's answer forever would be safe but not live: if the peer with the best log fails before it replicates an uncommitted entry,
the other four refuse every candidate. So polling continues until the replica has caught up, and a later sufficient round replaces the bound.
That is the state that another restart would produce.

## Model check

`src/lost_state/model_check.rs` in the replication crate runs the production decision function in a stateright model: five voters, two terms,
two campaigns, one entry per leader, and polling that is not atomic. One node returns with an empty old drive.

| Second failure | Omitted | Result | States |
|---|---|---|---|
| Silent | | safe | 1,028,372 |
| Blank drive | | safe | 733,705 |
| Old drive | | safe | 2,952,309 |
| Silent | the whole rule | counterexample | 4,544 |
| Silent | adopting the term | counterexample | 40,541 |
| Silent | the bound on the log | counterexample | 33,834 |
| Silent | leader silence | counterexample | 371,491 |
| Silent | the term timeout | counterexample | 217,546 |
| Blank drive | the second round | counterexample | 91,544 |
| Old drive | the second round | counterexample | 295,547 |

With three campaigns the silent and blank cases were safe too (4.9 and 3.3 million states). Two old drives did not finish in 100 s, so the
model has two campaigns, and the polling rounds of two nodes do not overlap. It omits membership changes, and takes the timeouts'
guarantees as given. The real code also passed 600 seeds of `random_faults`, each with five rounds of two faults.

## A late commit to an old data drive

The scenario `old-data+old-data` ended with `status` healthy and two columns of one segment short, which only `fsck` reported. Reconciliation checked each zone of a
restarted drive once, against the length that was committed then. A writer that still held the lease could afterwards commit a stripe that the drive had acknowledged
before its state was set back. Those bytes had no parity left until a scrub.

| Option | Result |
|---|---|
| Check the zone again until the lease ends | The `fsync` would still return with columns missing |
| Seal the segment before the check (chosen) | The late commit is refused, and the writer writes again. A restart has finished the zone, so the segment took no further stripe anyway |
