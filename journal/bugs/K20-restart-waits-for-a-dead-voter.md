# K20: a running majority waited 3 minutes for a dead voter

## Found by

The fault test, and model-run tests on real processes.

## Symptom

After a restart of all nodes but one, or of one follower shortly before the leader died, calls took 181 s.

## Cause

No restarted replica had evidence that its drive was current.

## Fix

The log mark in host memory is written before each acknowledgement, and outlives the process. A replica whose log ends at the mark needs no answer from a silent voter.

## Cost

Two system calls on tmpfs for each log frame, and a page of memory for each node until the next reboot. A power cut erases the marks, so the wait remains there: two old drives could otherwise lose a change to a node that merely boots late.

## The wait after a power cut

A shorter wait was tried, with a `peer_boot_timeout` of 10 s. `voters/power_cut_with_dead_node_ends_promptly` then passed. But with two old drives and a third voter that started 25 s late,
a completed `mkdir` was undone, which it was not with 3 minutes. The four running nodes have the same state in both cases, so any wait that ends the one early loses the other.

That holds only while the metadata drives are the sole evidence. With [commit marks](../lost-state.md#evidence-instead-of-a-timeout) the two cases differ, so the wait is now the term timeout, and `peer_boot_timeout` has no effect.

## Tests

`tests/regressions/run -m K20` and `restart_of_all_processes_with_two_silent_nodes_needs_no_timeout`.
