# K59: `import` could not resume under a quota, and mishandled directories

## Found by

Model-run tests of `import`.

## Symptom

An interrupted import that fitted its quota never completed. Directories lost their times, the id 4294967295 was stored, and a file or link was never replaced by a directory.

## Cause

An incomplete file and its replacement both counted toward the quota. Times were set while detached tasks still created subdirectories. Ids were not checked. An existing
name was only looked up.

## Fix

An incomplete file has no name, so it is freed when the import closes it or its session ends. The last pass waits for all directories. The id is refused. A directory that
the source describes is exchanged with the old entry, after all earlier members of that name.

## Cost

See [K57](K57-import-swaps-contents.md).

## Tests

`tests/regressions/run -m K59`. Each of these scenarios fails on 2004859.
