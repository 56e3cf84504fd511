# K41: a reader kept an old write error alive

## Found by

Model-run tests of the mount, of applications and of quotas.

## Symptom

After one `EDQUOT` or `ENOSPC`, every later write, truncation and rename of the file failed on that mount while any descriptor was open. A rewrite emptied the file and then failed.

## Cause

The error belonged to the buffer that all handles of an inode share, and nothing cleared it.

## Fix

A handle samples the file's count of drops at its open, and has the error only once the count is higher. A truncation, a hole punch, a seek and a change of times wait for the buffered writes, but do not take their error. Sequence numbers continue after a drop, so a stripe or a commit in flight cannot be taken for one of a later writer.

## Cost

None.

## Tests

`dropped_writes` in the simulator. The regression scenarios of K41.
