# An append whose buffer changes adds more bytes than `write` returns

## Found by

An independent model-run test of mounts.

## Symptom

Each append of 4 MiB added 5 MiB while another process changed 8 bytes of its buffer.

## Cause

The first request buffers the whole record. A later request with other bytes counted as a new call, and was appended again.

## Fix

A request at the expected offset continues the call if its thread is in a call with the same buffer and length, whatever its bytes are. The file gets the bytes that the first request has read.

## Cost

None.

## Tests

`appends/append_of_changing_buffer_has_its_length`.
