# K57: `import` stored one file's bytes under another name

## Found by

Model-run tests of `import`.

## Symptom

An import replaced two names that were hard links in one directory. One name got the other's bytes. The repeated command exited with 0, and left 92 of 200 files wrong.

## Cause

The temporary name came from the replaced inode, which both names shared. The second task removed the first one's temporary file and created its own, which the first task
then renamed. The repetition skipped the wrong file, because its size and time matched.

## Fix

The temporary name is a hash of the replaced name. A file is written without a name, and linked only when it is complete and verified. A member of an archive is skipped
only if its bytes match, so repeating such an import repairs earlier damage.

## Cost

One more lookup and one more mutation for each file. A repeated import of an archive reads the files that it skips.

## Tests

`tests/regressions/run -m K57`. Each of these scenarios fails on 2004859.
