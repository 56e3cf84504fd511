# Large directories and metadata capacity

## Problem

A file stayed on its directory's shard until that was full. Only an eighth more then remained for names. In one fill of ten nodes, two of four shards filled five metadata drives and gave `ENOSPC`, while the other five drives were nearly empty.

`two_large_directories_use_the_metadata_drives_of_all_nodes` reproduced it with symbolic links on drives of 4 MiB: 5,168 links fitted, and the shards had 0.001, 1.35, 0.13 and 1.35 MB.

## Options

| Option | Assessment |
|---|---|
| Spread the files of every directory | Each create and rename would take two commits, and a checkpoint would use the segments of all shards |
| Move voters by the fill of their drives | Helps only shards that share drives, and not one at its memory cap |
| Split a directory's entries across shards | The only way to lift the limit on names. It changes listings, renames, leases and the stored format |
| **Place the files of a large directory like directories** | Two commits for those files only. No stored format changes |

A directory is large once its share of the shard's inodes, times the shard's fill, reaches a quarter. The fill is that of the memory cap or of the voters' drives. At the default cap, that is about 7 million files.

The same test now stores 9,648 links, in shards of 1.27, 1.16, 1.48 and 1.35 MB (one seed). The cost of the second commit in such a directory was not measured.

## The remainder

All names of a directory are still on one shard, so they limit it.

On ca0dbb47 the test stored 9,840 links, in shards of 1.28 to 1.39 MB. A checkpoint's directory is far below the threshold ([frontier-checkpoints.md](frontier-checkpoints.md#12000-ranks-in-one-directory)).

## A burst in one directory

On one shard, 4,096 ranks on 512 library clients create and rename their files in 0.19 to 0.28 s, or up to 0.32 s on new
connections (`bench metadata burst`; five nodes with HDD timing and the clients on 8 cores).
