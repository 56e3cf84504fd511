# K903: `trash restore` exited with 0 for a damaged file that was open

**Found by** an independent model-run test of the core.

**Symptom.** Three drives of a deleted file had failed while a process kept it open. The command restored it without a warning.

**Cause.** `ListDamagedTrash` read only the extents in the trash. Those of an open file, or of one with another link, are still in the live table.

**Fix.** It reads both tables.

**Wrong guess.** The first version of the scenario failed in half of its runs with the fix, which looked like a handle that was never closed. It had started the command as soon as the map's leader listed the drives as lost, and the shard had not yet received that map. The answer describes the failures that the shard knows, so the scenario now waits for its report.

**Test.** `trash/restore_reports_damage_of_open_file`.
