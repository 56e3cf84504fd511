# K34: an open file was deleted after a late link

## Found by

A model-run test of the metadata shards under packet loss.

## Symptom

A consumer opened and unlinked a file that was published with `O_TMPFILE`. Its `read` failed with `ESTALE`.

## Cause

The leader chose the file for deletion while its link was an intent. The deletion was deferred, but the choice stayed, and was used after the link, the open and the unlink.

## Fix

A choice holds for one command. While that is in flight, neither an open nor a lookup registers a handle on a chosen inode, even if it has a link again.
The collector also takes handles from the recorded results, so a creation whose request was cancelled keeps its file.

## Cost

While there are orphans, each collection reads the recorded results.

## Tests

`file_that_is_opened_between_a_late_link_and_an_unlink_survives`, `recorded_handle_holds_until_a_keep_alive_covers_it`, and the scenario `K34`.
