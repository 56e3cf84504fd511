# K56: `import` misread pax archives

## Found by

Model-run tests of `import`.

## Symptom

Members with a newline in a pax record were refused, attribute names stayed percent-encoded, and sparse members in pax format, which bsdtar writes by default, were refused.

## Cause

`tar::Archive` 0.4.47 splits records at newlines instead of by their length, and knows neither pax sparse maps nor global headers. The importer did not decode names.

## Fix

`tar_members.rs` reads the extension headers and all four sparse formats, on the library's header types. Names are decoded, and `LIBARCHIVE.xattr` records are read.

## Failed attempts

The parser of `tar-core` 0.1.0 was read and rejected. It ends the archive at a keyword that is not UTF-8, and counts the sparse map as data if a member also has a `size` record.

Decoding every `%XX` of a `SCHILY.xattr` name altered the names that `tarfile` writes, as a model-run test showed. Only GNU tar's two sequences are decoded now.

## Cost

About 300 lines that the library used to provide.

## Tests

`tests/regressions/run -m K56`. Each of these scenarios fails on 2004859. One imports a tree from eight combinations of writer and format.
