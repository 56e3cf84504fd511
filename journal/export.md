# An incremental export compares with a manifest

## Problem

There was no way to back a tree up. `rsync` scans 11,000 files a second, and reads small files in the order of their names, at one seek each.

## Options for finding the changes

| Option | Result |
|---|---|
| A time, compared with each change time | It depends on the clocks of mounts and leaders, and misses the entries below a renamed directory |
| Removals from the trash | The trash is reclaimed early on a full cluster |
| A manifest of each path's inode, change time and data version | Chosen. It is sorted like the walk, so the comparison is a merge in constant memory |

## The archive

Removals are GNU's `dumpdir` records, which list what a directory keeps. GNU tar and `import --incremental` apply them, also where a file has replaced a directory.

- Wrong guess: unchanged directories can be left out. Replacing a file changes its directory's time at the restore, so each archive has all directories.
- Wrong guess: `tar --incremental` delays the attributes of directories. It did not for a full archive, whose members are in the order of the drives, so the manual adds `--delay-directory-restore`.
- An inode with several links is written last. If one of its paths is unchanged, the others become links to that, which keeps a renamed directory's links intact.

## Found by review

- A file that a rename replaced between its listing and its turn was left out without a warning. Its path is now looked up again.
- A write between the listings of two links put the new version into the manifest, and only a link into the archive. Differing versions now export the content. Its test pauses the walk by sending the previous manifest through a pipe.
