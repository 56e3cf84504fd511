# `scrub --wait` omitted damage that it had found

## Found by

The end-to-end test `scrub_finds_corruption_in_zone_that_file_info_names`, which failed in 3 of 46 runs on a loaded host.

## Symptom

"reported 0 damaged columns", with a corrupt block.

## Cause

One node's scrub verifies columns on the others, and could find the damage before the command had read their initial counters.

## Fix

The command reads the counters of all nodes before it starts any scrub.

## Cost

One more request to each node.

## Tests

That test.
