# Undecodable blocks and wrong parity

## Repair past an undecodable codeword

Two dead drives and one bad sector stopped a segment's rebuild at that block for good. After one more failure, 363 of 1,600 reads
failed instead of 3. This is the likeliest kind of loss. The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Write a placeholder and reset the old zones | Urgent repair starts when two nodes have been down for 5 s. It reads 465 TB, which holds about four bad sectors. A reboot would thus destroy bytes that the old code kept |
| The same, but only after the grace period | A rack outage of eleven minutes has the same effect, and the segment has no redundancy meanwhile |
| No placeholder: copy the readable extents, and leave the rest | It needs free space, and the drive with the bad sector can never be drained |
| **Placeholders, and a record of the absent zones, which are kept** | Chosen. The loss is final only when the operator removes the drive |

The first form of the record kept only a column's own former zone. That misses a block that becomes decodable when *another* column
returns, and releases a zone while two other columns still need it. So each column's loss lists all zones that were absent.

The cleaner cannot copy a placeholder, because it repacks bytes across block boundaries. It remaps the range to a segment id without
a row instead. That needs no new extent type, and deletion, truncation and overwriting clear it as usual.

In the simulator's version of the scenario, 3 of 600 blocks are unreadable, and 4 after one more failure: the rest of the damaged codeword has no parity.

## Transient read errors

The first design kept only the zones of absent drives. A drive that answered with an error counted as final, so three errors in one codeword, or one error beside two
removed drives, destroyed bytes that a second read could have returned. Commit f0c3e39 covered only columns that were corrupt throughout.

| Option | Why not |
|---|---|
| Repeat the read for some time | Any limit is shorter than some cable's or controller's fault, and the rest of the segment waits unprotected |
| Rebuild a column again whenever a kept zone's drive is readable, as before | A drive with a bad sector is readable, so the rebuilds never end |
| **Keep every zone that has failed on the codeword, and decode only the lost blocks again with the planner's backoff** | Chosen. It replaces the rule for returning drives, and changes no stored type |

It costs a few zones for each damaged segment until the operator restores or deletes the file, which `status` demands anyway. A returning drive is noticed up to 30 s later.
Without a spare node it caused [K11](bugs/K11-lost-bytes-without-spare-node.md).

Two more paths had the same fault. Reconciliation reset a kept zone whose header was unreadable at a start, and a drive never repeated a read that had failed slowly, as after a timeout.

## Parity scrub

| Option | Cost at 1,920 drives, per 30 days (calculated) |
|---|---|
| Send all columns to one node | 33 PB over the network, or 13 GB/s |
| Each drive caches a digest of each zone, and the last one compares | About 86 MB on each node. Restarts lose it, so nodes that restart every two weeks would never compare |
| **The first drive asks the others for digests, and they skip their next visit** | No further drive time, 12 MB/s over the network, 0.6 MB for each drive |

A CRC is linear over GF(2) only, so it could check P but not Q. A plain XOR of blocks is linear over GF(256), but a stuck bit cancels in an even
number of blocks. Shifting each block by a seeded offset keeps the linearity and costs no multiplication.

Finding wrong parity did not suffice: a rebuild copied any column that passed its CRCs. A damaged column is now always decoded.

## What each task does with an undecodable block

No read error counts as permanent. A zone that is absent, or has failed on an undecodable codeword, is *kept* until no file has the lost bytes or its drive is removed.
A segment is left as it is while more than two of its columns are absent or corrupt in their first, middle and last block, since the cause may be a controller or firmware.

| Task | Result |
|---|---|
| Rebuild, drain | The column gets a placeholder, and the segment records the blocks and the kept zones. The planner reads those again at least every 30 s, and rebuilds a column that it can decode |
| Cleaning, with a kept zone | The range stays in the segment, which records the blocks and the kept zones |
| Cleaning, without one | The file's range is marked as lost. Such a segment is cleaned at once, because the rest of the codeword has no parity |

Before a drain ends, the shard reads the drive's blocks of the recorded codewords: all of them, or a sample of up to 64 per segment. A valid one that exists nowhere else makes the drain wait.
A column of the trash makes it wait only if the codeword may become decodable, counting the drives that do not answer, or if the block holds a deleted file that has lost no byte in that codeword.
With more than 64 such codewords, a kept zone waits for any valid block.
