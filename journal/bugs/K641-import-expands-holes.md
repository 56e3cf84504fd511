# K641: `import` expanded holes

## Found by

A model-run review of the code, and then a reproduction.

## Symptom

A file with 4 KiB in each MiB took 200 MiB instead of 800 KiB, and an empty TiB took minutes.

## Cause

Sources delivered every byte, with zeros for holes. Only whole MiBs of zeros became holes again.

## Fix

A chunk has an offset, and sources deliver only data: an archive by its sparse map, and a directory by `SEEK_DATA`. A repeated import compares those chunks, and reads only the existing file's data between them.

## Tests

`imports/sparse_file_restore`.
