# K171: an unknown caller's small appends were split

## Found by

A model-run test of a mount in its own pid namespace.

## Symptom

After `fcntl` had added `O_APPEND` to an `O_RDWR` descriptor, another mount's appends lay inside its records of 5,000 bytes.

## Cause

Since [K45](K45-read-into-mapping-is-lost.md), such a descriptor uses the page cache. The kernel ends a request after a first page that it has not read, and a commit could fall between the two requests.

## Fix

An append that lies in one page and ends with it opens a group, whose chunks commit together. The group ends with the next write, when the mount gets the inode's lock or sees the kernel's size at that end, or after 3 s.

The [`Record` lease](K4-append-is-split.md) has since replaced the groups.

## Cost

Two or more calls of the mount on its own file for each such request.

## Tests

The `K171` scenario.
