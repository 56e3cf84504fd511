# K137: a repeated commit skipped the check of late writes

## Found by

A model-run check of recorded histories.

## Symptom

A mount was cut off with several stripes of a file buffered, and another mount rewrote, synced and renamed that file. Up to 3 MB of the published 4 MiB then became the first writer's bytes, in 12 of 12 rounds.

## Cause

A conflict ordered only the chunks of the refused commit. Its repetition added the chunks that had become durable meanwhile, but took its precondition from the first chunk, which was already ordered.

## Fix

The precondition and the query for changes name the lowest version of all committing chunks.

## Test

`coherence/retried_commit_keeps_later_rewrite`.
