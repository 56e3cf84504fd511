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

## Evidence instead of a timeout

After a power cut, the rule allowed for two old drives during 3 minutes, and then for one. So a group with a dead voter waited 3 minutes ([K20](bugs/K20-restart-waits-for-a-dead-voter.md)),
and then lost a change that only that voter and two old drives had held ([K3](bugs/K3-timeout-undoes-a-rename.md)). With the metadata drives alone, those two cases have the same state.

| Option | Assessment |
|---|---|
| Wait for ever | A power cut with one dead node needs an operator |
| A start counter on the data drives | Misses a copy that was taken while the node ran, and a lost log tail |
| A periodic mark on the data drives | Misses the changes since the last mark, so a timer still decides |
| A flag "three voters commit" on the data drives, and wait for all three | Racks lose power at different times, so an ordinary power cut would set it |
| A mark on the data drives for every commit | A seek and a flush on a busy data drive for each commit |
| A file on the host's system disk | Breaks I1, and stays behind when the drives move |
| **Acknowledge on four voters, or on three with a mark** | Writes to data drives only while two voters lag. Each commit waits for the fourth of five flushes instead of the third |

Any protocol needs that fourth durable write before the acknowledgement: three writes can be on exactly the silent node and the two old drives.

| Detail | Chosen | Rejected |
|---|---|---|
| What a mark says | A committed log id. It is true for ever, so a verdict needs no stored state, and any voter's mark blocks every voter | The log's frame number. An old drive passes it again by writing other frames |
| Where the leader waits | Before it applies an entry. Only leaders answer, and only from applied state | Holding back append responses, which stalls openraft's pipeline and elections |
| Where a mark is | In one of 8 zones in the middle of the drive, which columns take last | The label zone: it is finished, and its reset would coincide with a power cut. Any zone: the search reads every header, 13 minutes at 8 ms for 100,000 zones. A reserved zone: existing drives have none free |
| Votes that two old drives have lost | Beside a silent voter, a rebooted replica skips 16 terms after the best log's. The silent voter may have won one of those without a commit | Marks for votes. A slow data drive would outlast the election timeout |
| Two nodes that return to former hosts, beside two silent voters | A new generation is on the data drives until every voter has it. Four voters had committed there, so no commit mark exists | |

A linearizable read no longer waits until the committed entries are applied. It would have waited for the fourth voter, and nothing is acknowledged before it is applied.

### Unreadable marks

A medium error in a zone of marks failed the load of that drive, which was repeated every 5 s for ever (K416). The zone was never freed, the drive took no further marks, and two such drives kept their node's evidence partial after every restart.

| Option | Assessment |
|---|---|
| Reset the zone at once | The next restart finds no mark and no error, and so reports complete evidence. With that variant, two old metadata drives elect a leader that lacks an acknowledged change, in `two_old_drives_with_unreadable_marks_wait_across_restarts` |
| Store a record of the loss | It needs the same rule for its removal, and a new stored type |
| **Keep the zone until every replica of the node has caught up** | The unreadable zone is itself that record. Afterwards the node is in the state of one whose data drive was replaced |

The drive takes new marks in other zones meanwhile, and counts as not read until the process ends.

### Model check

`rejoin/power_cut_model.rs` runs the production state machine and the confirmation rule, with every assignment of up to three faults of seven kinds to five voters, at every point of one entry's replication.
It finds a counterexample without the confirmation, without the marks, without the skipped terms, and if the promise includes the remainder below. It omits generations and membership changes.

### The remainder

Let nodes 3 and 4 be down, so that 0, 1 and 2 must commit a change alone. Then the power fails. *All* drives of 0 and 1 return to their state before the change, and node 2 stays down.
Compare a run in which the power fails just before the change, and destroys node 2. That is one failure, and must recover unaided.
Nodes 0, 1, 3 and 4 have identical drives and empty memory in both runs, and hear nothing from node 2. So every protocol does the same in both, and loses the change in the first, which has three failures.
The same argument covers one such node beside two blank ones. A node whose data drives have no empty zone or do not work can leave no trace there either. Refusing its commits would stop deletions on a full cluster with two failures.

With four failures, such as three old metadata drives beside a silent voter, a change that four voters held has no mark. Only a mark for every commit could show that, and it was rejected above.

### A failure that was not this change's

The simulator's `less_than_a_segment_of_garbage_is_reclaimed_while_much_space_is_available` got `ENOSPC` with the change, and the marks' zones were suspected. No mark was written in that run.
Without the change, it fails with 5 of the seeds 1 to 16, so any change of timing can move seed 0 into that set.

## Delegates

A burst of bulk writes lets a small write pass once in 130 ms. So with two lagging voters, each of a checkpoint's 17 serial commits would have waited that long for its marks, against a budget of 1.5 s for all.

| Option | Assessment |
|---|---|
| Give the marks priority on the data drives | Still the rest of a 58 ms append and a seek, on the slowest of three nodes |
| Keep a data drive idle for the marks | One flush, but each stripe with a column on that drive waits |
| Seven voters, which need no marks for three failures | 40% more memory for all metadata |
| Standing delegates in the Raft membership | No first mark on the data drives. But a power cut would always need them, each change of nodes would change memberships, and a rejoin must ask the delegates of several memberships |
| Marks on any nodes, and a rejoin that asks all | A dead rack would block each group with a voter in it |
| **The first mark names three delegates, and later marks go to two of their Raft logs** | One more flush for each commit. The old metadata drives cannot hide the delegation, because the data drives hold it |

A delegate keeps one mark for each group for ever, since it stays true, so nothing has to release it. The voters' marks are released only up to an entry of the present term that four voters hold.
Two voters that are 40 ms late never reach the 50 ms after which marks are written, so the waits beyond 10 ms add up to that limit.

`two_lagging_voters_add_one_flush_to_the_commits_of_a_checkpoint` makes 17 serial creates during a checkpoint on 20 nodes. These are simulated times of one seed, with flushes of 4 ms and steps of 1 ms. The first 100 ms of each fault precede the creates.

| Voters | Median | Slowest |
|---|---|---|
| All work | 19 ms | 21 ms |
| One is paused | 11 ms | 20 ms |
| One flushes in 40 ms | 12 ms | 20 ms |
| Two are paused | 19 ms | 30 ms |
| Two flush in 40 ms | 23 ms | 80 ms |
| Two flush in 400 ms | 23 ms | 36 ms |
| Two and all delegates flush in 1 s, so each commit waits 50 ms and then for the data drives | 77 ms | 273 ms |

The first row is the cluster's first checkpoint. Why its creates take longer than those of the second row was not examined.

A delegation's first commit still waits for the data drives. In the last row's log, such waits took 250 to 400 ms while the burst ran.

`rejoin/delegation_model.rs` checks the poll with delegates and three faults. A seeded test of `Confirmer` delivers marks late and out of order across changes of leader, and fails with each of four mutations of its rules. The simulator's `commit_delegates` tests cover old drives beside late, blank and dead delegates.

## What a group does after a restart

| Situation | The group |
|---|---|
| Every voter answers, and three have their drives | Starts within a second |
| A leader still runs, or three voters have restarted without a reboot | Continues within 3 s |
| A power cut, and one voter stays down | Starts after 3 s |
| A power cut, and one voter stays down beside a second that is down or blank | Waits |
| A power cut while two voters lagged, and one voter and two delegates stay down | Waits |
| The evidence shows a change that no answering voter has | Waits |

While a group waits, `status` names the absent voters. Start one, or accept the loss with `metadata recover`.
An old drive may name voters that have been replaced, so the poll also asks the voters in the cluster map, or the `seeds`. Two of those that are silent count like a silent voter if a voter is blank; removed, [lost](bugs/K685-lost-nodes-block-start.md) and draining nodes do not.
