# K718: `rename` publishes a file whose write-back was aborted

## Found by

An independent model-run test of the clients.

## Symptom

After the third rapid crash of a worker, `rename` succeeded for a file that lacked a store.

## Cause

At that crash the supervisor aborts the unanswered requests instead of resending them, and the kernel takes their pages for clean. A write-back entered the takeover records only with its bytes, after its wait for credit.

## Fix

A write-back has a `DroppedPages` record from its admission until its reply. Release 7321e86e reads that kind too. It gets none while a drain holds it back, because it is then resent.

Counting every mapped file as incomplete after an abort was rejected: kernels that cannot resend abort at each death, which would fail all open databases.

## Cost

One record for each write-back. A crash between the read of the request and that record still goes unnoticed by `rename`; the kernel reports it to `msync` and `close`.

## Tests

`mappings/rename_fails_after_aborted_write_back`.
