# The neighbors of small files

## Problem

A cold Python import took 18 s for 830 modules, and the guess was one seek for each file.

## What a real environment showed

`pip install pandas scipy` wrote 9,110 files on a mount of the `hdd` profile. `import pandas, scipy.stats` loads 1,166 modules. On another mount, before this change:

| Start | Drive commands, probes of idle drives included | Bytes | Wall time at a load average of 77 on 32 cores |
|---|---|---|---|
| Cold | 520 | 219 MB | 69 s |
| Warm | 310, all probes | 4 MB | 58 s |
| From a local disk | | | 3.8 s |

So the guess was wrong for an idle cluster. The conversion of staged files keeps their order, and the node already widens a short read near one of its drive's
last 16 misses. The cold start cost about 210 commands and 3 s of drive time. The rest is FUSE round trips, which a loaded host makes very slow.

The node's history of 16 misses, and the sixteenth of its cache that holds data read once, last milliseconds beside streaming readers.

## Design

The mount fetches the aligned 2 MiB of the column, which takes as long as a seek, and keeps it. It does so from the second miss in a cell, so a shuffled
corpus pays nothing. Each window costs one credit, each hit earns one, and each other miss a tenth.

The window is not verified as a whole, because it can end in unwritten blocks. A verified read would decode them, fail, and report the segment as suspect.

In the simulator, with no cache on the nodes, 512 shuffled files of one directory take 2.8 ms each. A seek alone takes 12 ms.
