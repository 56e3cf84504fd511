# K632: `export` and `import` printed no warnings

## Found by

An independent model-run test of the operator's tools.

## Symptom

A file that was truncated during an export was stored as zeros without being named. An export that ended between two members was imported with exit status 0.

## Cause

Commands logged only errors. Tests had set `RUST_LOG`, or checked the count.

## Fix

Commands print the warnings of the crates that compute their results: the binary, `import`, `tree` and `recovery`. Those of the client stay hidden, because they concern requests that it repeats.

`import` fails an archive of `export` that lacks its end blocks. It recognizes one by the root member and the name of its extended header, which every release has written, so existing backups are covered too. A new pax keyword was rejected for that reason, and because GNU tar warns about unknown ones. Other writers' archives still only get a warning ([K412](K412-import-refuses-ordinary-archives.md)).

A file with a hole or a short first read no longer counts as read at one version.

## Cost

One more request for each exported sparse file.

## Tests

`exports/export_and_import_print_no_warning`.
