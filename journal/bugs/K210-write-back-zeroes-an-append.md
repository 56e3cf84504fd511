# A write-back replaces an append with zeros

## Found by

`mappings::write_back_keeps_appends_that_follow_truncation`, with eight runs at once. 15e23cc fails too.

## Symptom

One mount appended to a file and stored to its mapping, while another truncated it. One appended byte was then zero on every mount.

## Cause

A trace of the mount showed two overlapping [lowerings of the kernel's size](K63-locked-read-returns-zeros.md):

1. A fill lowers the size to 110. The kernel sets it at once, but truncates the pages only when that thread gets their locks.
2. An append that had been answered before returns, and restores the old size. The next append extends the file to 111 bytes.
3. Another fill lowers the size to 111, and returns 111 bytes.
4. The first lowering zeroes that page from offset 110 on.
5. The write-back has 111 bytes. Its zero differs from the page's base, so it commits as a store.

Raises and writes wait for the lowerings in progress. The second lowering cannot, because the first waits for the page of its fill.

## Fix

While a lowering of a mappable file is in progress, the next one sets at most the same size, unless a raise, write or truncation has come between them.
The bytes that the kernel may zero thus stay beyond its size, and no write-back has them. The next raise or write drops that page first.

## Cost

No further request or wait.

## Tests

The same test, with eight runs at once on ten cores. It failed in 6 of 104 runs before the fix, and in none of 240 after it.
