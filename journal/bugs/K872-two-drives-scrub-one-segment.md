# K872: two drives scrubbed one segment at the same time

**Found by** the simulator's `period_verifies_each_column_once`, after an unrelated change of timing. It failed with one of six seeds.

**Symptom.** One of five segments was read twice in each period.

**Cause.** The first drive that reaches a segment has all columns verified, and the others then skip it. But their marks are set only at the end of that scrub, so a drive that reached the segment meanwhile started its own.

**Fix.** A drive waits while it receives another scrub's requests for that zone, until one has set the mark or none has come for 1 s. A scrub that fails midway thus still leaves the segment to the next drive.

**Cost.** Such a visit waits up to 1 s longer than that scrub. Two visits within one network delay still both read the segment, which harms nothing else.

**Test.** That one, unchanged.
