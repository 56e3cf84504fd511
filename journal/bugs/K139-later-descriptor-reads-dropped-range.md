# K139: a later descriptor read zeros for dropped writes

## Found by

A model-run review of the mount's fixes.

## Symptom

A quota was full for 5 s beside SQLite in WAL mode with `synchronous=NORMAL`. A second connection then checkpointed zeros over synced rows. The fix of K41 had caused this.

## Cause

The mount dropped an accepted WAL frame when the quota refused its commit. The shared index still listed it, and only descriptors that were open at the drop got an error.

## Fix

A mount keeps refused writes buffered and visible, and each write or flush retries them. They are dropped with the last writable descriptor, or with the last lock. Appends and anything above 64 MiB are still dropped at once. A dropped range now fails the reads of all descriptors while one of its writers is open.

Rejected in design: a shard that accepts whatever a mount has accepted would overshoot a quota by the credit of every open file, and would not help on a full cluster.

## Cost

Up to 64 MiB for each mount. Each failing call writes the refused bytes again. A failed unlock keeps its lock.

## Tests

`errors/later_descriptor_reads_no_zeros_for_dropped_range`, and `dropped_writes` in the simulator.
