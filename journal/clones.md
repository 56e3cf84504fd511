# Clones share extents, and a segment counts references by address

## Problem

A new version of a data set cost a full copy, in time and in space. Every part of the system assumed that a stored byte has one extent:
`live_bytes` was a sum of lengths, and the cleaner copied each extent. With naive sharing, a segment would look over 100% full, and its cleaning would multiply the data (I13).

## Counting

Only the chosen options were built.

| Option | Result |
|---|---|
| Key the segment index by address, and derive the union | It changes a stored table and every file's memory (T8), and a removal needs an interval query |
| Count only the references beyond the first | A clip removes an extent and inserts its remainder, which then looks unshared. So does the second of two clones that return from the trash |
| Count all references of a byte from its first clone until its segment is freed, also at zero | Chosen. No caller needs to know of sharing, and a filesystem without clones has no row. Equal neighbors merge, so a cloned stripe takes two rows |

A clone's own inode, entry and extents cost what any file does. A relocation passes the count on, even where one extent is left: the trash may return another between two commits.

## Cleaning

The worker copies each address once, and translates all extents through that copy.

- A clone between the listing and the commit would keep the victim alive, and the next task would copy its bytes again. So the worker lists the victim again after its commit, and moves what its copy covers.
- Moves are sorted by destination. A crash between two commits of 512 moves then separates the extents of one range at most. That costs space and no data.
- Defragmentation skips a file with a shared byte, because it would rewrite each clone.
- A final loss is marked in all extents at once. Otherwise each clone would need its own task.

## The request

| Option | Result |
|---|---|
| `O_TMPFILE`, a range clone, the times and a link | Four commits for each file. It remains for files with over 2,048 extents |
| One namespace operation | Chosen. `tree clone` puts each directory on the shard of its source, so it is usually one log entry |
| Across shards, block changes of the source during the intent | Commits of writes never wait for intents. So the intent creates the clone at once, as an orphan, as a restore does |
| The mount takes credit for the quota | Credit also needs free space, and an inode that exists. The leader holds the quota during the commit instead |

## `copy_file_range`

It shares only into a hole that starts at a page. After the reply, the kernel discards every page that the range touches, with any concurrent store to the rest of that page.
Every other case gets `EOPNOTSUPP`, and the kernel copies as before. `FICLONE` does not reach a FUSE server.

## Results

`journal/tree-commands.md` has the speed: 28,000 files a second. The seeds 10,000,000 to 10,000,059 pass, with 4,438 cloned files and 1,273 cloned ranges.
Before the simulator's fill accounted for the reserve, three of about 75 seeds ended with "the cluster is full". The first guess was that deleting a clone frees nothing. But in each, 85% and the reserve left under 1 MiB, which happened without clones too.

One build without six safeguards failed the test of each: the second listing, the skipped defragmentation, the held quota, the single count of lost bytes, counts at zero, and the check of read permission.
No build has removed the worker's deduplication, or the count that a relocation passes on.

Not measured: the resident memory of a clone, clones across shards, and the cleaner's time for a segment with many clones of small files.
A task lists at most 524,288 extents before its copy, and marks a final loss only in those.
