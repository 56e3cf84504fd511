# K55: `import` exposed the copy of a private directory

## Found by

Model-run tests of `import`.

## Symptom

During an import, and after an interrupted one, other users could read the files of a source with mode 0700.

## Cause

The destination, and any directory that an archive lists after its contents, were created with mode 0755. Owners and modes were applied only at the end.

## Fix

Every directory is created with mode 01700. It gets the source's owner and mode as soon as the source describes it, before any later entry below it. One that is never
described gets 0755 at the end, unless its description may have been lost. The sticky bit lets a repeated import tell such a directory from one that its owner made private.

## Cost

One more lookup and mutation for each directory.

## Tests

`tests/regressions/run -m K55`. Each of these scenarios fails on 2004859. The scenario of K97 covers a directory whose member is refused.
