# K916: `import` gave a new file the content of a deleted one

**Found by** an independent model-run test of the operator's tools.

**Symptom.** During the import of a directory on ext4, a file with two links was deleted, and a new one with two links got its inode number. Its names became links to the old file's copy, and the command exited with 0.

**Cause.** The table of hard links had the device and the inode number as its key.

**Fix.** The key includes the birth time, or the modification time on a filesystem without one. `tree copy` already compares versions (K634).

**Test.** `imports/import_separates_reused_inode_number`.
