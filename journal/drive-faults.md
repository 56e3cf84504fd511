# Faults of physical drives

The emulator's dead drive failed every command. Runs on `scsi_debug` and `null_blk` showed faults that leave some commands working. No physical drive was available.

| Question | Chosen | Rejected |
|---|---|---|
| When is a medium dead? | None of eight written zones is readable. Each probe starts at another zone | Reading the label, which the drive's cache would answer. Counting read errors, since an application that retries three bad sectors would fail a good drive |
| When has a drive recovered? | A read and a test write succeed | A read alone: a drive that fails only writes would fail and recover in turns |
| Where is the second label? | On a data drive, in the zone headers, which already name the cluster and the drive. So old drives have it, at no cost. A metadata drive spends its last zone once that is empty | A label zone on data drives: old ones would have to move a column first |
| Who reopens a returning drive? | The node closes it, and starts it again by its label | Reopening inside the device: after two drives swap names, each would hold the other's device |
| What does a stall do? | At 15 s the drive refuses requests, and at 90 s it fails | Failing at 15 s, before the kernel's own recovery starts. It closed all zones and started a rebuild |
| What follows a lost flush? | The drive fails for a second, so that recovery inspects every column | Marking one zone: the same glitch can undo finishes, and leave more zones open than the service counts |
| How long may an unreadable log tail delay a start? | A pass ends a zone once failed reads have taken 120 s, and the zone is finished, so no later frame is behind the damage. 600 bad blocks of 30 s each take at most 300 s instead of 25,470 | Failing the drive: the node's data drives would stay down too. Ending at the first bad block: that hides a gap, which the following frames reveal |

The longer stall has a cost. A cluster whose segments need every node, with one drive on each, narrows its segments only once the drive has failed.

Paths and serial numbers travel in heartbeats and are not stored. In the cluster map they would add about 150 KB to each version that every mount fetches.
