# K613: a store after a replacement was dropped

## Found by

An independent test of worker replacement.

## Symptom

The mappings were clean when the worker was killed. A store that followed a successful `msync` through the new worker failed with `ESTALE`.

## Cause

The successor dropped the inherited pages in the background. Until then, a program could store to a page without a base.

## Fix

It drops them [before it answers a request](../successor-pages.md).

## Cost

See that entry.

## Tests

`mounts/store_after_replacement_commits`.
