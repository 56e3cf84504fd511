# K125: an export of an erased filesystem outranked live replicas

## Found by
A model-run test of the operator's procedures, which formatted and created a cluster twice.

## Symptom
`--from` an export of the first filesystem overwrote two current replicas, and 20 of 20 files were lost.

## Cause
The cluster id survives `format` and `create`, and sources were compared only by log position.

## Fix
The map records its creation time. An export is refused if that differs from the time in the nodes' map, or if the two maps share no drive.

If either map is missing, the export must have data on a drive that is present, since erasing a drive changes its id. Otherwise it needs `--allow-empty`, and is the last source.
A drive whose files were all deleted after the export keeps its id, so such an export still passes without a map.

## Failed attempts
Comparing only the drives: `format --force` keeps the label of a drive without data. That check remains for filesystems that earlier releases created.

## Cost
The map has a new field and a new command.

## Tests
The regression scenario `K125`.
