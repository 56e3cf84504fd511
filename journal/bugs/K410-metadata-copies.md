# K410: the first hour had no copy, and a copy referred to moved files

## Fix

A node copies a group when the group is new, and then up to a quarter of a period early, so that the holders drift apart. After a restart it waits 10 minutes and then goes by the age of its stored copy.

A copy or an export first pins the shard's segments, by the highest segment id. A pinned segment that the cleaner empties is retained like one of the trash, for two periods or until writers need its zones.
A recovery from a copy or an export prints the files that are unreadable nevertheless.

| Rejected | Reason |
|---|---|
| Retain every cleaned segment | All staged bytes of two hours, although a copy refers to only a few staging segments |
| Convert the staging segments before a copy | A busy shard always has staged files |
| Postpone the cleaning of pinned segments | Each later copy would pin them again |

## Cost

Three zones for each group from the start, and up to two log entries for each copy.
