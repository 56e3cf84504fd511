# A killed process needs 2 s for each written file

## Found by

An independent model-run test of mounts.

## Symptom

In an outage, a writer of eight files exited 16 s after `SIGKILL`.

## Cause

The kernel closes the files one by one, and each `FLUSH` waited for 2 s before it looked at its caller.

## Fix

The dispatcher remembers a thread with an abandoned commit for 10 s, and abandons its further requests as soon as they would wait. Their commits continue. The first request still waits, now for 1.5 s, so that
a killed process on a healthy cluster exits after its commits.

## Cost

If one file's commit takes over 1.5 s, the process exits before the commits of its later files.

The first version remembered a thread after any abandoned request. An independent test showed that a process which had waited for a lease then exited before its commits on a healthy cluster (`signals/killed_process_commits_files_before_exit`).

## Tests

`signals/killed_process_exits_during_outage`.
