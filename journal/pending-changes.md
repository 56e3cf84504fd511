# Changes that are written and not yet on main

Each is a parent of a merge that keeps main's tree, so `git cherry-pick` applies it. They were held back because their tests had not all run, or had failed.

| Commit | Change | State |
|---|---|---|
| 50e11709 | K410: a first metadata copy at once, jitter, and retention of cleaned segments | Its three simulator tests pass. `available_bytes_exclude_the_segments_of_idle_shards` and `each_group_keeps_three_copies_…` fail |
| d7de65eb | A test that fails when a wire type changes without a version | Its last edit is not compiled |
