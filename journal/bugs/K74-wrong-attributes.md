# K74: wrong times, link counts and sizes

## Found by

Model-run tests of the metadata shards and of applications, and a model's review of the code.

## Symptom

1. A completed rename across shards undid a later `utime` of its target directory.
2. After a failover to a slower clock, or a backward step, mounts kept a directory's old times and link count.
3. `close` moved `st_ctime`, so git listed files of a new clone as modified.
4. During a local `truncate`, `stat` returns the old size after another mount has seen the new one.

## Cause

1. `SetAttributes` overtook the rename's intent, which then set the time.
2. A mount orders a directory's states by their change time, which followed the leader's clock.
3. The mount reported the time of the last write, and the commit stored the leader's time.
4. During a truncation, Linux 7.3 gives `stat` the smaller of the reply's size and its own. A minimal FUSE server showed that.

## Fix

1. A change of the modification time waits for the earlier intents on the directory's entries.
2. A directory's change time rises with every change. Its modification time still follows the clock.
3. The commit carries the time that the mount has reported.
4. Once the mount has extended a file, each report raises the kernel's size first, also without a handle. A report that overlaps a truncation is repeated.

## Cost

After a backward step, a directory's change time is ahead of the clock. A write's change time now comes from its mount's clock, as its modification time does.

## Tests

`modification_time_of_a_directory_follows_an_earlier_intent`, `change_time_of_a_directory_rises_while_the_clock_steps_back`,
`write_advances_the_change_time_and_its_commit_keeps_it`, and the four regression scenarios.
