# K650: the CSI driver departed from its specification

**Found by** a model-run review of the design.

**Symptom.** Instances returned different plugin capabilities. A repeated create with other parameters succeeded. An unknown mount flag was logged. Names with `/` are refused, and long names give long ids.

**Cause.** The specification had not been checked for these points.

**Fix.** All instances return the same capabilities, the record of K638 has the parameters, and the error omits the flag. The two limits on names remain, and Kubernetes' own names do not meet them.

**Cost.** A volume of 7321e86e has unknown parameters, and matches any.

**Tests.** `check_existing_directories` in `tests/regressions/csi`, except for the capabilities.
