# Metadata drives: hung, full, damaged and lost

## Problem

A review found five ways in which the metadata drives could stop or lose a shard. Two were reproduced on a local cluster: a stall of the
leader's drive blocked the 93rd of 400 `setxattr` calls until it ended, and full drives refused `unlink` and new mounts.

## The wait for silent peers

| Option | Assessment |
|---|---|
| 10 s, as before | One lost log tail and two late boots drop a committed entry. The extended model finds that schedule |
| Minutes only if a bare majority answers | Two lost tails and one late boot still drop it, and a late boot is no failure |
| Minutes only after a visibly torn tail | An old drive or a write cache that ignores flushes leaves no trace |
| **3 minutes whenever a peer is silent and no leader is confirmed** | One rule. The two cases in which nothing can be lost, all peers answering and a confirmed leader, never waited. A restart with a dead voter costs 3 minutes |

Beyond that wait an entry can still be lost, so zone resets wait until every live voter holds their entry. The model confirms that with two peers
destroyed and one old drive, entries are lost but none whose zones were reset. The wait ends after the term timeout, because a voter that answers heartbeats
and never catches up would otherwise stop the return of space. The model does not cover such a voter.

## Full drives

| Option | Assessment |
|---|---|
| A reserve of log space for deletions | Deletion frees nothing until a snapshot fits beside the old one, so any reserve runs out |
| Refuse growth by free bytes | They oscillate with every snapshot, and so would `ENOSPC` |
| Reserve the log limit of every replica | Seven replicas on the default 512 MiB drive would be full while empty |
| **A fill ratio from the snapshot sizes, which lowers the memory cap** | The state machine already knows which commands enlarge it. A single shard stops at about 30% of the drive |

Deletions are short entries and would not trigger the snapshot that ends the state, so a full drive writes one every 5 s while entries arrive.

## Scrub

Dropping a damaged replica and copying it from the leader would lower the redundancy, on all nodes at once after a common cause. The live log and
the states are in memory, so the node writes them again: the log through the existing reclamation, forced over every zone.

## Copies

| Where | Assessment |
|---|---|
| As files of another shard | Fails with one shard, and when all metadata drives are lost |
| Erasure-coded segments | Needs a second repair mechanism, for data that is replaced hourly |
| On each voter's own data drives | No traffic, but five destroyed nodes take the copies with them |
| **Whole, on three other nodes, in zones with term 0** | Found by their zone headers. Reconciliation needed one condition |

## Restart of a group

Forcing a survivor's membership to itself is the common method. It was rejected because the group then acknowledges writes with one voter until it has grown.
Instead all three sources become a stream of snapshot chunks, from which five new replicas are written before any old one is deleted.

Adding a margin to the source's term is not enough: two restores from one export would issue the same segment ids, and block hashes would then accept another
segment's bytes. The zone headers supply the highest term that was used. A term of 22 bits has no room for a clock.

A shard that goes back in time disagrees with the others. A name whose inode is lost cannot be removed, because the participant reports a conflict for ever, and a low
link count frees a file that has another name. So the command ends with a repair of the namespace.

Not done: columns that were moved after a copy could be found again by their headers. Data that the cleaner moved cannot.

## A single failed write

Two of 1,200 simulator seeds ended with a node whose replicas had stopped after one failed write. Restarting that node in the test would have hidden that an operator was needed.
The node now replays the drive by itself. It first reads the label, because a replay takes a drive that fails every read for a corrupt log and erases it.

## What a recovery changes

| Part | Change |
|---|---|
| Ids | The term rises 4,096 above the highest in any source or zone header. Inode ids, session ids, data versions and the map's version continue from values derived from it, so none recurs |
| Columns | One that has moved is found by its zone header, during the recovery or when its drive returns, and is read whole to find its undecodable blocks. One that is missing, or on a removed drive, is rebuilt, or counted as lost once all absent drives are removed. A restored cluster map may lack a drive, so the segment then stays until the unreadable files are deleted |
| A shard that the restored map lacks | It is added if a replica, copy, export or zone header names it |
| Sessions | They end, and open segments are sealed. Requests in flight fail with `EIO` |
| A name whose inode is lost, or the second name of a directory | It is removed, and printed |
| An inode without a name | It gets one in `/lost+found-TIME`, which only root can enter, and leaves its quota tree |
| Link counts and parents | They are set from the names |
| A file that was renamed or linked to another shard after the source | It keeps all names. Those on a restored shard become hard links of one copy, also above a quota, and are printed. If the file is unreadable, or under 5% of the capacity would remain, they stay hard links of the original, which is printed too |
| Other hard links | They stay, unless one shard has had over 131,072 renames and links with others since the source. Then all that cross a restored shard's boundary are treated as above |
| Copies | They are replaced |
