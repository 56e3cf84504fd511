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

An upgrade first asks every shard, and fails after 15 s. The new worker does that, so it also protects the upgrade from 7321e86e.

## Cost

A mount cannot be upgraded while any shard is down.

A killed worker's successor still waits for a shard on which the mount holds a lock. Only that shard's reply tells a held lock from a lost one, and a lock has no state for that doubt without a session.
It also waits for a shard that fails between its first reply and the opens.

## Tests

`mounts/upgrade_keeps_serving_beside_shard_without_quorum`.
