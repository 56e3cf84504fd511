# Mount memory

## Problem

T8 allows a mount 1 GiB. Its write buffer and its read buffer had separate budgets, and three things
were outside both: encoded stripes, a second buffer for each read, and a copy of each stalled write.

Figures are peak resident memory in MiB, on 12 nodes with HDD timing and 256 MiB zones, on a machine
with a load average of 400 to 600. Eight writers or readers move 160 MiB each, and 512 writers 5 MiB
each. Writers start 0.4 s after the readers, which pause 5 ms after each MiB.

| Step | 8 writers | 8 readers | 8 readers, 8 writers | 8 readers, 512 writers |
|---|---|---|---|---|
| Before, with a read buffer of 384 MiB | 964 | 557 | 1,383 | 1,800 |
| The first four changes below | 754 | 491-498 | 860-882 | 988-1,012 |
| Parity in buffers of 1 MiB | 683-728 | 477-486 | 851-887 | 886-962 |
| Return freed huge pages above a threshold | 671-754 | 475-525 | 856-870 | 915-1,018 |
| A read buffer of 768 MiB for faster restores, and returning parts of huge pages too | 732-742 | 644-835 | 962-1,089 | 1,022-1,042 |
| Prefetching shrinks to an eighth; a lower threshold | 722-730 | 684-810 | 912-940 | 901-943 |
| **A write buffer of 608 MiB, and prefetching shrinks to 1/24** | 749-875 | 541-700 | 892-932 | 926-944 |

## Changes

- A data cell refers to the write buffer, so an unsent stripe adds only its parity.
- A read removes its block trailers in place.
- Prefetching yields to buffered writes, and the latest unread chunks are evicted at once. Writes
  never wait for readers. Fixed shares were rejected: checkpoints and restores each need most of the
  limit, but not at the same time.
- Stalled writes hold at most 32 MiB of copies. Beyond that the FUSE threads stop reading requests,
  which also delays other requests. They do so only while writes progress, so during an outage
  memory can grow by 1 MiB for each blocked writer. A short write would reach the application, and
  delaying only the reply does not help, because the kernel sends the data with the request.

## The allocator

The wrong guess was that bounding the live bytes would suffice. In the second step, the worst case
was 714 MiB when mimalloc returned freed memory at once and used no huge pages, 800 MiB with huge
pages, and about 1,000 MiB with its normal delay. Writes leave holes of 1 MiB, and a cell needs 8 MiB.
Returning memory at once would make every buffer fault again, so a mount checks its resident size
every 50 ms and does so only above its budget. Returning whole huge pages alone gained nothing.

## The outlier above 1 GiB

One run of nine with 512 writers and 8 readers reached 1,054 MiB. Writers that open their files and then start at a barrier reproduce it.
These runs are of a development build, at load averages of 70 to 280. The rows are cumulative, and only some ran alternately.

| Step | 8 readers, 512 writers | The same, with all nodes paused for 3 s | 8 readers, 8 writers |
|---|---|---|---|
| Before | 1,021, 1,059 | 1,460, 1,461 | |
| Without progress, the limit on copies rises by 32 MiB a second instead of ending | 992-1,014 (3 runs) | 1,100 | |
| A quarter of the write buffer is unused above 64 writable files | 888-978 (9) | 919-979 (3) | 947-996 (8) |
| **Check every 5 ms above 512 MiB, and measure growth from the size after a purge** | 917-958 (3) | | 940-959 (6) |

- The wrong guess was that late purges were the whole cause. Checking every 10 ms with the full write buffer gave 926-990 MiB at two to three times the page faults,
  and a threshold that was 64 MiB lower gave 919-1,026. Mostly 850 to 900 MiB remained after each purge.
- Short intervals only after a purge gave 850-917 MiB with 512 writers, but 934-1,014 with eight, probably because their peak precedes the first purge.
- A smaller read buffer was not tried, because restores have no margin.
- By calculation, other requests now queue for up to 16 s behind 512 blocked writers, instead of 1 s. The effect on checkpoint time was not measured.

## Cost

`shinglefs bench checkpoint --profile hdd --checkpoints 3 --interval 3`, alternately before and after
the first four changes: the medians were 1.06, 0.90 and 0.90 s before, and 0.92, 0.85 and 0.86 s
after. Both had outliers above 2.5 s on the loaded machine.

The mount also purges every 32 s while it has over 128 MiB. Without that, an idle mount kept 727 MiB after 512 writers and 8 readers; now it keeps 198 MiB. Its peak was 909 to 928 MiB in those two runs.

Above its limit, the mount purges every 2 s. Growth of less than 32 MiB used to wait for the periodic purge, and `memory_stays_within_cap.py` once found 130 MiB with a cap of 128 after 15 s of idleness, on a loaded host.
Four other runs had 98 to 115 MiB. That this wait caused the failure follows from the code, and was not observed. The cost of the further purges was not measured.

## Measured peaks

Peak resident memory of one mount with a cap of 1 GiB, at true sizes with HDD timing, on a loaded machine. The last two columns are from a
development build, with writers that start at a barrier; the others are from commit `dd14e08`.

| | 8 writers | 8 readers | 512 writers | 2,000 files of 1 MiB, open and read at random | 8 writers and 8 readers | 512 writers and 8 readers |
|---|---|---|---|---|---|---|
| Runs | 9 | 9 | 3 | 3 | 6 | 3 |
| MiB | 816-849 | 618-733 | 873-890 | 977-986 | 940-959 | 917-958 |

An idle mount returns its buffers, and kept 198 MiB after a peak of 928 MiB.
Mappings of writable files take up to 64 MiB more, and about 70 bytes for each cached page, up to 100 MiB for a file.
