# K161: a killed rank's stores corrupted its successor's checkpoint

## Found by

A model-run test of the clients.

## Symptom

A rank stored to a mapped file and hung. Another mount rewrote, synced and renamed that file. When the rank was killed, its stores replaced each page of zeros in the checkpoint.

## Cause

The merge compared only values, so a change that repeated the base's bytes was invisible. The check for truncations dated stores by their write-back.

## Fix

A store is dated by the fill or previous write-back of its page. The merge asks the shard for the recent changes, and drops a page with `ESTALE` if a truncation of a stored byte may follow that time, or if a write or hole follows its write-back by over 1 s. A shard keeps 16,384 truncations beyond its other changes, and a forgotten change fails stores that commit over 5 s after their write-back.

The kernel kept a hung rank's stores for 30 s, during which they seemed to follow any write. So while a file may be mapped, the mount calls `syncfs` on itself every 2 s. Unlike a call on each file, that breaks no lease.

## Failed attempts

To keep a store after a truncation, a mount asked for the changes of each mapped file every 250 ms, and after a truncation dropped the outdated pages, as an `open` does. One run of each case gave:

| After the truncation | Without the poll | With it |
|---|---|---|
| A store 1 s later | `ESTALE` | Correct |
| A store at once | `ESTALE` | `ESTALE` |
| A direct read of 1 s into the mapping | `ESTALE` | `msync` succeeds, and all of its 1 MiB is lost |

That read had pinned the pages that the poll dropped. The attempt turned an error into a silent loss, so it was not kept.

A prototype had the mount's half of a recall: on request, it wrote back and committed its mapped files. The test sent that request in the shard's stead, and awaited it before the other mount's change. One run of each case gave:

| Case | No recall | The recall keeps the pages | It drops them |
|---|---|---|---|
| Stores, then an overwrite with zeros | The stores win | Correct | Correct |
| A store 1 s after a truncation | `ESTALE` | `ESTALE` | Correct |
| The same, with a load between recall and truncation | `ESTALE` | `ESTALE` | `ESTALE` |
| A direct read into the mapping during the recall | Correct | Correct | `msync` succeeds, and all of its 128 KiB is lost |

So a recall that drops pages has the same silent loss.

## Cost

One query for each merge, and 16 bytes for each copy of a page. A page with continual stores is written every 2 s, instead of every 30 s.

## Why it stays open

The kernel reports no store, so a store before and one after another mount's change give a mount the same requests. A recall that keeps the pages would order an overwrite on a connected mount. Its other half has not been built: a shard would have to know each mapping, and delay every commit to that file for it. Without that, each choice leaves one case wrong:

- A store after a truncation, to a page that was cached before it, now fails with `ESTALE`, unless an `open` or a lock lies between them (`mappings/store_after_remote_truncation_commits`).
- Stores still enter a file that is overwritten in place with the bytes of their base within 3 s (`mappings/earlier_stores_keep_prompt_overwrite`), or within 30 s if their mount is cut off. The first fix covered that, but dropped stores after a barrier (`mappings/store_after_remote_zeroing_commits`), and was undone.

Stores that commit promptly are still merged by value with a change that the shard has forgotten, as after a snapshot and a restart while the page was dirty. An error for those would fail every long-lived mapping that several mounts share on a busy shard. The shard knows the version of a file's last truncation (K260), but neither its range nor its mount.

## Tests

`mappings/late_stores_leave_rewritten_checkpoint`, `mappings/late_stores_leave_overwritten_checkpoint`, and `mappings/write_to_dirty_page_keeps_remote_rewrite` for a `write` that reset the time of its page.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). A write, hole or truncation recalls the mapped pages, so it follows their stores and later stores see it.
