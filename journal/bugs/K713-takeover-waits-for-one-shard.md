# K713: a replacement blocked the mount while one shard had no quorum

## Found by

An independent test of clients under faults.

## Symptom

The mount had an idle descriptor on that shard. After an upgrade or a kill of the worker, calls on all shards hung until it returned.

## Cause

The successor opened each inherited file at its shard before it read a request.

## Fix

It waits 5 s for those shards. The files of a silent one continue with their recorded attributes, and are refreshed in the background. Three things cannot rely on those attributes:

- The recorded size is that of the open, so it does not limit the bounds of the kernel's size.
- The version of a drop is unknown until the shard answers. With the old one, the predecessor's own commits would pass for a rewrite.
- Lock requests wait until the unrecorded locks are released, which could otherwise release a resent request's lock.

Only a shard's reply tells a held lock from a lost one, so the first version still waited for each shard with a lock. The successor now restores each recorded lock as *inherited*, which counts as unconfirmed: calls on its file and its holders' changes wait, as they do in any outage. The reply then gives it the new session or the ended one. Its record stays the same meanwhile, so a further kill changes nothing. A shard that fails after its first reply is given up after 5 s too.

An upgrade first asks every shard, and fails after 15 s. The new worker does that, so it also protects the upgrade from 7321e86e.

## Cost

A mount cannot be upgraded while any shard is down.

## Tests

`mounts/upgrade_keeps_serving_beside_shard_without_quorum` and `mounts/replacement_keeps_serving_beside_locked_shard`. No test fails a shard between its first reply and the opens.
