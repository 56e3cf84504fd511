# Bug: K330
"""A process writes a record at the end, clears it through its mapping and writes the next one,
while another process of its mount closes the file. If another mount overwrites the header, which is
in another page, the stores are lost after a successful fsync.
With --control, the other mount does not write.
"""

from harness.cleared_records import check_cleared_records
from harness.scenario import run_scenario

run_scenario(check_cleared_records, nodes=5, drive_model="none")
