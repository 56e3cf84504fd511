# Importing many files

## Problem

A serial tool waits for several commits per file: 33 to 123 files a second with HDD timing.

## Choices

- **Ordinary client calls, 3,072 at once.** They share stripes and commits. A batched command would need a new stored format.
- **No journal of the import**, since it could disagree with the filesystem. A file gets its name [when it is complete](bugs/K57-import-swaps-contents.md).
  The figures below were measured without that fourth mutation.

The first run made 1,700 files a second. The write buffer scanned all dirty files under its lock after each flush. It now pauses 1 ms per 256 dirty
files between scans. Queues of ready files would remove the scan, and were not built.

| Single runs of a development build, at load averages of 35 to 70 | Verified | Not verified |
|---|---|---|
| 50,000 files of 10 kB into one directory, HDD timing; before the pause | 1,500/s | 1,700/s |
| With it | 4,900/s | 10,600/s |
| The same at a load average near 100 | 2,500/s | 3,300/s |
| Eight files of 210 MB, no timing | 1.3 GB/s | 2.1 GB/s |
