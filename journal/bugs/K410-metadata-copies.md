# K410: the first hour had no copy, and a copy referred to moved files

## Fix

A new group's first holder copies it at once, and the other two within 10 minutes. A copy is replaced up to a quarter of a period early, so that the holders drift apart. After a restart a node waits 10 minutes and then goes by the age of its stored copy.

A copy or an export first pins the shard's segments, by the highest segment id. A pinned segment that the cleaner empties is retained like one of the trash, for two periods or until writers need its zones.
A recovery from a copy or an export prints the files that are unreadable nevertheless.

| Rejected | Reason |
|---|---|
| Retain every cleaned segment | All staged bytes of two hours, although a copy refers to only a few staging segments |
| Convert the staging segments before a copy | A busy shard always has staged files |
| Postpone the cleaning of pinned segments | Each later copy would pin them again |

## What failed

The reserve counted the copies' zones as a share of all zones. Where each segment needs every node, the node with the most copies limits the capacity, so `df` promised more than fitted.
The capacity is now computed with and without those zones.

At first all three holders copied a new group at once. On 12 drives of 64 zones with four shards, those 15 zones are a third of the slack at 85% with a node down, and the writers of `K17` and of
`churn_continues_on_small_drives_…` then waited for good: the rest was in the tails of the other shards. Such a cluster still gets there once it has all its copies, as it did after its first hour.
Keeping the copies of small groups in one zone would save about half of those zones, and was not built.

A drain replaces the copies, and so pinned the segments that it then had to move. No drain waits for a segment that only a pin keeps, and `trash purge` frees it.

## Cost

One zone for each group from the start and three after 10 minutes, and up to two log entries for each copy.
