# K412: import refused or misread archives that GNU tar reads

## Symptom

A blank uid or gid failed the entry. Symbolic links got the archive's mode. An archive without end blocks failed, and left its directories at mode 01700.

## Cause

The `tar` crate's accessors decoded the header. They accept what the crate writes, and the tests used only three modern writers.

## Fix

`tar_header.rs` decodes every field, and the crate is gone. A comparison with GNU tar 1.34 on constructed archives covers blank, padded and base-256 numbers, signed checksums,
the prefix under each magic, unknown types, sizes of members without content, repeated long names, Solaris's `X` headers, padded pax records and each end of an archive.

These differences remain on purpose:

| Case | GNU tar | `import` |
|---|---|---|
| Owner names | Preferred, unless `--numeric-owner` is given | Ignored, as released |
| A second archive after the end blocks | Dropped silently | An error |
| An extended header without a member, or a partial header, at the end | Not compared | An error, because a member is lost |
| No end blocks | Silent | A warning. A truncation between two members looks the same |

## Test

`imports/header_fields_match_gnu_tar`.
