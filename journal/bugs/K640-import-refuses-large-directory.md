# K640: `import` refused the export of a large directory

## Found by

An independent model-run test of the operator's tools.

## Symptom

An incremental archive failed at a directory with over 256 MiB of names.

## Cause

`import` limited each extended header, and `export` did not.

## Fix

A larger header is read if its first 16 MiB contain the start of `GNU.dumpdir`. Memory grows with the bytes that arrive, not with the declared size. The limit of a text sparse map, which had the same mismatch at about ten million ranges, now grows with its member. Splitting the list was no option, because GNU tar removes what any one list lacks.

## Cost

`import` holds the names of one directory in memory, as `export` does.

## Tests

`imports/large_directory_cannot_be_restored` builds the header directly. The first reproducer created a million names, which took 3 minutes and 5 GB.
