# K58: `import` linked a partial copy or the wrong version

## Found by

Model-run tests of `import`.

## Symptom

A hard link to a file whose copy had failed replaced a complete file. A link got the bytes of a later member. A resumed import kept a superseded member.

## Cause

A link waited for its target's task but ignored its result, and later members of the target's name did not wait for the link. A repeated name was recognized by comparing
a node's clock with the importing host's, which missed a first version that had been skipped.

## Fix

`PathOrder` orders all tasks that use a path, as entry or as link target, and remembers failures. An inode stands for at most one entry of an import unless the source links
them, which needs no clock, and also separates names that the source no longer links.

## Failed attempts

Rejected on paper: tracking inodes without comparing bytes. With the members `f`, `g` linked to `f`, and another `f` of the same size and time, a repeated import would take
the second `f` for the first, and link `g` to it.

## Cost

The links to one target are created one after another. See also [K57](K57-import-swaps-contents.md).

## Tests

`tests/regressions/run -m K58`. Each of these scenarios fails on 2004859. One compares 40 seeded, interrupted archives with `tar -x`.
