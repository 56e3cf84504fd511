# A benchmark that cannot be fitted

## Problem

The write path was tuned on one shape, and other shapes took 3 to 20 times as long. The benchmark had no link limit, and called a run valid by its options.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What the link limit charges | All bytes of a socket. Control messages are not scaled, so at scale 256 they would cost 256 times their share and queue behind cells | Only payloads, per frame. A frame waits for earlier reservations but not for its own, since the sender's and receiver's transfers overlap. Snapshots are payloads too, and are overcharged |
| The barrier before rank 0 renames | Timing it. The hosts poll files every 50 ms, which a real job does not | The two phases are timed apart and added |
| Retention of large shapes | By count: six checkpoints of `large` are 15% of a model of 128 zones | By bytes, so the fill level holds. A checkpoint above the limit is deleted after its verification, which favours the cleaner |
| Content | Generating it during the writes saves memory, but puts CPU time into the measurement | One copy, generated before the barrier |
| Files per rank in `random` | Up to 16. The roofline has no term for serial commits, and `many-files` covers that case | Up to 4 |
| Proof that timing was on | The switch's exit code | Each drive's bytes against its busy time, in every interval |
