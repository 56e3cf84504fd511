# Changes that are written and not yet on main

Each is a parent of a merge that keeps main's tree, so `git cherry-pick` applies it. They were held back because their tests had not all run, or had failed.

| Commit | Change | State |
|---|---|---|
| 46b6c314 | K3, K20, K296 and K409: one state machine for rejoining, commit marks on data drives, a replicated record of a divergent replica. Main has only its `MarkZones`, which nothing uses yet | Before its last rebase, `groups` passed, and 215 of 216 simulator tests; `less_than_a_segment_of_garbage_is_reclaimed_…` got `ENOSPC`. No scenario has run. `cut_power` of the harness must also delete the marks in `/run`. The latency of a commit that waits for a fourth voter is unmeasured |
| 50e11709 | K410: a first metadata copy at once, jitter, and retention of cleaned segments | Its three simulator tests pass. `available_bytes_exclude_the_segments_of_idle_shards` and `each_group_keeps_three_copies_…` fail |
| d7de65eb | A test that fails when a wire type changes without a version | Its last edit is not compiled |
| a1a5c26c | Two simulator tests of padding, one of them of the ambiguous `ESTALE` | They pass; not linted |
