# K97: `import` ignored global and negative pax owners

## Found by

Model-run tests of `import`.

## Symptom

A setuid file with such an owner belonged to root. With a symbolic link as SOURCE, the destination lacked the directory's extended attributes.

## Cause

Global headers were skipped, and the library ignored a `uid` that it could not parse. The attributes were read from the link itself.

## Fix

Global records apply to all later members. A member with an invalid owner is refused with an error. The root is read through a path with a trailing slash.

## Cost

None.

## Tests

`tests/regressions/run -m K97`. Each of these scenarios fails on 2004859.
