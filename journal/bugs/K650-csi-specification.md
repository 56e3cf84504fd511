# K650: the CSI driver departed from its specification

**Found by** a model-run review of the design.

**Symptom.** Instances returned different plugin capabilities. A repeated create with other parameters succeeded. An unknown mount flag was logged. Names with `/` are refused, and long names give long ids.

**Cause.** The specification had not been checked for these points.

**Fix.** All instances return the same capabilities, the record of K638 has the parameters, and the error omits the flag. A name that no directory can have, or that makes the id too long, is replaced by 128 bits of its SHA-256. So is a name with the prefix of those hashes, so that no claim can name another's directory. Percent-encoding would have kept names readable, but makes long ones longer.

**Cost.** A volume of 7321e86e has unknown parameters, and matches any. Its volumes with long names keep their ids, but a repeated `CreateVolume` for one makes a second, empty volume. A `--volume-directory` of over 88 bytes still gives ids above the limit.

**Tests.** `check_existing_directories` and `check_unusual_names` in `tests/regressions/csi`, except for the capabilities.
