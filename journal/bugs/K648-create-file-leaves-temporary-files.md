# K648: `create_file` left temporary files, and its errors named no path

**Found by** an independent model-run test of the user guides.

**Symptom.** A `SystemExit` from a signal handler, or an `EROFS` of the rename, left `.*.tmp`. Errors named `.` or a descriptor.

**Cause.** Only two kinds of error removed the temporary name, and only those of the rename. The calls use descriptors.

**Fix.** Every exception removes the name, and each error of the function's own calls names `path`.

**Still open.** A process that dies without an exception between the link and the rename leaves a complete temporary file. Linux has no link that replaces a name. A fixed temporary name would let the next save remove it, but one saver could then remove a concurrent saver's file. That was not built; a fix needs a mount that performs both steps.

**Tests.** `names/create_file_leaves_temporary_file.py` and `names/create_file_errors_name_wrong_path.py`. `names/killed_create_file_leaves_temporary_file.py` is expected to fail.
