# K634: `tree copy` gave a hard link another file's content

**Found by** an independent model-run test of trees.

**Symptom.** One of two links was replaced during a copy. The copy of the other had the replacement's content, and the command exited with 0.

**Cause.** Links were grouped by the listed inode, but the first was later opened by its name.

**Fix.** After the first copy, its name must still have that inode. Otherwise the other links fail, and a repeated command copies them. Other filesystems reuse inode numbers, so there each further link must also have the same change time. A name that is replaced and then restored during its own copy is not detected on shinglefs.

**Cost.** A `stat` for each link. A concurrent change of a source's link count fails its remaining links.

**Tests.** `trees/tree_copy_keeps_link_of_replaced_file.py`.
