# K714: `create_file` published incomplete content after `EDQUOT`

**Found by** an independent model-run test of the clients.

**Symptom.** With `json.dump(value, io.TextIOWrapper(stream))` at a quota, the block succeeded and an empty file replaced the old one.

**Cause.** The wrapper's finalizer discards errors, and a refused `write` leaves nothing for `fsync` to report.

**Fix.** The raw stream keeps the error of a write, and the block raises it before the link.

**Cost.** A block that catches a write error and continues now fails too.

**Tests.** The end of `permissions/create_file_keeps_permissions.py`.
