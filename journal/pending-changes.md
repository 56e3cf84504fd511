# Changes that are written and not yet on main

Each series is a parent of the latest merge that keeps main's tree, so `git cherry-pick` applies its commits. They were held back because the whole suite has not run on them.

| Series | State |
|---|---|
| The mount's supervisor, upgrades in place and the replacement of a killed worker | Most scenarios and POSIX tests have not run |
| Control traffic and relays at 1,500 mounts | Run at scale, without the suite |
| Link faults, a short TCP retransmission timeout, K75 | The `link-fault` command has not run end to end |
| A leader's handover by its round trips | Never run |
| K340, large directories, paced snapshots, a log of slow commits | Their own simulator tests pass; no scenario has run |
| Fair sharing, selective reads, neighbors of small files, hot files, `bench job-start` | Equal shares lowered the readers' pace from 99 to 85%; the correction is unmeasured |
| `shared-file` and interleaved rows | Measured in release builds; the suite has not run |
| A cleaner that is behind in `status`; resuming a segment; renewals across slow commits | Partly not compiled |
| The CSI driver | Its first compilation has not ended; no manifests or tests |
