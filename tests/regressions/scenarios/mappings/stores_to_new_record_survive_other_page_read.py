# Bug: K330
"""Fsynced stores into a record that was just written at the end are lost, if that write races with
a write-back and a fill of another page while another mount changes the file.
With --control, the other mount does not write.
"""

from functools import partial

from harness.cleared_records import check_cleared_records
from harness.scenario import run_scenario

run_scenario(partial(check_cleared_records, has_fills=True), nodes=5, drive_model="none")
