# The shard of a new inode

## Problem

A mount put all directories that it created within 250 ms of each other on one shard. With `shard_memory` at 16 MiB, 16 team directories and one
with 45,000 files gave 1, 0, 2 and 43,581 inodes per shard, and all 16 teams got `ENOSPC`.

## A full shard

| Option | Result |
|---|---|
| Split the directory, or chain it to a continuation on another shard | Not built. Listings, `rmdir`, rename, link counts, leases and fsck would all have to follow the chain |
| Move small directories away | Not built. An inode id contains its shard |
| **The inode goes to another shard, and only its entry stays** | A rename or a link already produced such files, and `mkdir` had the transaction. The stored commands did not change |

Entries use the eighth above the cap. Alone, that would only postpone the fault, since the large directory takes it too. So in its second half a
directory grows only while it is smaller than what remains. The same run now creates all 45,000 files, fails no team, and ends with 43,575, 474, 976 and 12 inodes.
One directory is still limited to about one shard.

## Directories

The parent's leader now chooses, so mounts need no shard reports. Spreading every directory was rejected: each checkpoint would open a segment on
every drive of another shard, and a small-file tree would share no stripes. A special rule for top-level directories would miss `/teams/a`. Instead a directory follows its
sibling until that shard is large or busy, and an empty directory counts with an expected size.

Adding each recent placement to the reported size counted it twice once the report arrived: 48 directories gave 8, 10, 11 and 19. The leader now takes the
larger of the report and its own prediction. The effect on the churn benchmark's write amplification was not measured by itself.

## 4,096 ranks in one directory

`bench metadata burst`, 512 library clients and five nodes with HDD timing on one machine of 8 cores, at 08d836f: create and rename took 187 to 282 ms in
18 rounds, and 290 and 322 ms in the two first rounds, which open the connections and sessions. The profile has no function above 1.2%. So directories are not split.
