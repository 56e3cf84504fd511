# K98: calls that did not wait for their commit

## Found by

A model-run review of the documented exceptions.

## Symptom

A modification time that was set alone on a file with buffered writes was neither durable nor visible on other mounts when the call returned.

## Cause

The time is part of those writes' commit, which the call only started.

## Fix

The call waits for that commit.

The other exceptions remain, because the kernel sends no request that could wait or carry the answer: none for `sync`, or for `syncfs` before FUSE 7.47; only a background `RELEASE` for a direct descriptor of `io_uring`;
none for an asynchronous read at its own size; and the reply to an append has only a length.

## Cost

An archiver's `fchown` and `fchmod` no longer overlap the commit.

## Tests

The regression scenario of K98.
