# K234: a recovery prefers a divergent replica to a verified one

## Found by

A model-run test of the operator's procedures.

## Symptom

A full shard was upgraded from 8881a29 through 2004859, which left one replica divergent. After the loss of three metadata drives, the recovery chose it, although a verified one survived.
Of 773 files, 266 then returned wrong bytes.

## Cause

`list_sources` ranked replicas only by their log positions. A replica also forgot its verification in a restart.

## Fix

A replica stores whether it was divergent (`Record::Divergence`), and reports that in its summary. It ranks below the other sources while another replica answers, and the plan names it as skipped.
Without another replica it ranks as before, because the procedure for a wrong majority selects it that way. The plan then says that it differs.

A tie-break at equal positions was rejected in review: under load, the divergent replica can be ahead.

## Cost

One more record type in the Raft log, and one more field in `ReplicaSummary`. A recovery loses the changes that only a divergent replica had received.

## Tests

The two tests `recovery_*` in `crates/sim/tests/simulator/divergent_replicas.rs`, and `divergence_survives_reclamation_and_crashes` in `crates/replication/src/store/tests.rs`.
