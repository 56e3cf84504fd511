# A read fails with EINTR without a signal

## Found by

The tests in [fuse-contract.md](../fuse-contract.md), and a model-run test of log rotation.

## Symptom

After another mount had truncated a log, 385 of 400 cached reads beside local appends failed with `EINTR`.

## Cause

Each append restored the kernel's old size, so the mount failed the fill instead of returning zeros.

## Fix

The fill [lowers the size](K63-locked-read-returns-zeros.md) once the previous append has been applied. An append that a lowering has overlapped drops the padded page again before its reply.

## Cost

Such a read delays the append in progress.

## Tests

The scenario `coherence/read_after_remote_truncation_is_not_interrupted`, and `appends::cached_reader_gets_no_truncated_bytes_during_appends`, which no longer accepts `EINTR`.
