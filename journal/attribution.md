# Attribution, eviction and subdirectory mounts

## Problem

With five nodes stalled, an `fsync` took 8 s, and neither the page, the metrics nor the mount's log showed it. Nobody could list the mounts, or find the one that held a lock.

## Options

Only the chosen options were built (c93f8ba).

| Question | Option | Reason |
|---|---|---|
| Where do a mount's figures go? | Each mount serves metrics | 1,500 scrape targets and open ports on compute nodes, and `top` would need their addresses |
| | To the shards, with the keep-alives | A mount's calls are not those of one shard, and `top` would ask all of them |
| | To the map leader (chosen) | One table. Its reply sets the interval, so it gets at most 1,000 reports a second. The history ends with its term |
| How does a flush learn its cause? | Trace each chunk through its stripes, hedges and commits | Exact, but every layer of the write path would carry it |
| | Log the waits of each shard's writes, and take the longest overlap (chosen) | Three guards. It can name the wait of another file of that mount and shard, and it names one wait and not a sum |
| Space or shard? | Guess from the published space | It blames space for a silent leader on a full cluster |
| | The leader marks a grant that has waited for space (chosen) | |
| What is an eviction? | End the sessions | A running mount opens new ones and asserts its handles again |
| | List the mount in the cluster map (chosen) | Shards end and refuse its sessions, and the mount exits. It does not unmount, because programs would then write to the directory below |
| How does the page keep the selection? | Skip refreshes while something is selected | It would show old data as current |
| | Change only the nodes that differ (chosen) | 20 lines. A selected number that changes is still deselected |

A subdirectory mount maps node id 1 to the directory's inode, also for recalls. It follows no symbolic link, because root mounts it and a user may own a parent.

## What went wrong

- The first test of a slow `fsync` hung: each command that it started inherited the file's descriptor, and waited in `close`.
- Escaping the label values was added before reading the encoder, which already does that.
- The page ignored a counter's first increase from zero, so a cluster's first rebuild ran at "0 B/s".

`top` was tried with 400 mounts on 16 machines, at 182,000 requests a second. The dashboard's queries pass `promtool`, but its new panels were not opened in Grafana,
and the mount unit was not run under systemd: the test plays its notification socket.
