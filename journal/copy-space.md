# Zones for the metadata copies

## Problem

A holder wrote a copy beside its predecessor, so it needed that many empty zones again. At 85% a node of the scale model has about 85, and a copy took up to 270 ([K831](bugs/K831-metadata-copies-find-no-zone.md)). On a full cluster, a node may have none ([K730](bugs/K730-copies-refer-to-removed-nodes.md)).

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Each holder keeps a second copy's zones empty | By arithmetic, about 3% of the scale model at full size, where the cleaner has 15% in all. A small cluster, whose segments need every node, loses a segment for each such zone |
| Add them to the node's reserve | The same cost, and rebuilds, borrowing writers and padding can take them |
| Wait for the cleaner | It keeps segments writable on any ten nodes, and frees nothing for one node |
| Another node becomes the holder | All nodes have about as few empty zones |
| Delete the predecessor first | Writers take its zones, and a copy that has grown then leaves the node with none |
| **Measure the copy, then overwrite the predecessor zone by zone** | No capacity, and no new stored form. The group has two copies meanwhile |

## Who may overwrite

| Rule | Assessment |
|---|---|
| Both other holders have a more recent copy | It needs no coordination. But one holder that can store nothing blocks the others for good |
| One other holder has a more recent copy | The most recent copy always remains, but a command makes the other two overwrite at once |
| **That, and no other holder reports an overwrite** | Each sets its flag before it asks, so at most one proceeds. The command retries the refused nodes in turn |

The first test found three copies with equal headers, none of which was more recent. The node id now orders them.

## A copy that does not fit

An incomplete copy is deleted at once, so writers can take its zones before the next retry. 36f77703 kept it instead, and each retry added the zones that had become empty. That completed a grown copy between deletions and rewrites, but one that could never fit took all free space of its holders ([K862](bugs/K862-oversized-copy-keeps-free-space.md)). It was undone.

Not built: reserving zones for the growth of the metadata on a full cluster. A shard may grow to its memory cap without any data, so each possible holder would keep that much empty.
