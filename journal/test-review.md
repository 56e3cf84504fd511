# Review of the tests that two rewrites changed

A rewrite may drop a test only together with a guarantee that the contract gives up. This review, by someone who wrote neither, covers the FUSE rewrite (1b6fa29) and the stripe grants (8881a29 to 25ec77f).

## FUSE

| Test or change | Verdict |
|---|---|
| The three tests of `RWF_APPEND` and `RWF_NOAPPEND` | Given up |
| The `untraced_*` variants | Equal to their originals, now that no mount traces |
| A directory's lease beside a thread that resumes late | Needed `/proc`. The name stays stale for as long as the thread was delayed |
| Cached reads that race with a truncation: one test replaced, one accepts `EINTR` | Needed the mount's calls on its own files |
| The reader of a truncated log, forced to `O_DIRECT` and to retry | Weakened without need from Linux 6.6 on. Restored, and it passes |
| Appends of several requests are not split | Given up above 1020 KiB. A smaller `writev` of over 256 buffers can split too, which misses the aim: a request does not say whether it is its call's last |
| Growth waits for a preempted reader, now inverted | No call may wait for another process. It misses the aim that no follower sees zeros |

A cached read takes its page, then loads the size, then copies, and sends no request. If another thread raises the size in between, the page's padding becomes data. These options were reasoned, not built:

| Option | Why it fails |
|---|---|
| Store the new bytes into the page | The notification raises the size before it copies |
| Wait longer than 15 ms | No time is enough, and appends pay it |
| Bypass the cache for every file | Before Linux 6.6 that forbids shared mappings, and later each `mmap` drops the pages |

So the race remains for a handle that was opened on an idle or bulk-written file, and for all readers before Linux 6.6. The slowest appends beside such readers, of 174 ms at a load of 60, were not measured again.
Their likely cause is that the invalidation needs the page's lock, which a preempted reader holds.

`tests/kernel/run-posix` passed at 96bbe8a on Linux 6.1 and 6.12, in one run of each: 69 tests in 993 s and 1,107 s. It skips the test of stalled writers, which must control the nodes.

## Stripe grants

| Test or change | Verdict |
|---|---|
| Pooled segments, held space, seniority, the adaptive target, `release_segments` | Gone with their mechanisms; order and pacing have new tests |
| Every drive's share of parity columns | Lost. Restored with a statistical bound, because columns are now shuffled instead of counted |
| The cleaner beside slow drives | A new wait of 5 s let the drives be listed before the timed copy. The copies before that wait are timed again |
| Writers while open zones are exhausted | Inverted, since light writers no longer exhaust them. Restored in the simulator, with eight shards on eight slots |
| A drive without an open-zone slot is a last resort | Nodes now refuse the bind; covered by the tests of open-zone pressure |
| `segments.rs`, `step_crashes.rs`, `scrub.rs`, `scenarios.rs` | As strict or stricter |
