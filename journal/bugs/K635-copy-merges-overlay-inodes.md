# K635: `tree copy` merged different files with equal `st_ino`

**Found by** an independent model-run test of trees.

**Symptom.** In an overlay of two filesystems without `xino`, different files became links to one. `tree usage` counted them once.

**Cause.** The key of an inode had its directory's device.

**Fix.** `find_link_id` uses the file's own `st_dev`, for both commands.

**Cost.** A further `stat` for each file with several links that no batch has listed.

**Tests.** `trees/tree_copy_separates_overlay_inodes.py`, which also checks that real links stay links.
