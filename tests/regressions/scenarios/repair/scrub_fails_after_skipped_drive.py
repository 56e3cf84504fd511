# Bug: K646
"""`scrub --wait` fails if a drive is down or restarts, unless it has verified that drive.

A drive is down when the scrub starts, and returns while a slow drive is still being verified.
In the control, it is up from the start.
"""

import time

from harness.calls import start_thread, wait_until
from harness.scenario import IS_CONTROL, run_scenario


def check_scrub(cluster):
    cluster.dataset.write_tree("data", 20, 2_000_000)
    time.sleep(3)
    segments = cluster.list_segments()
    first, second, *_ = segments[min(segments)]
    if not IS_CONTROL:
        cluster.inject_fault(first.node, 0, "dead")
        # The node notices the failure at its next access.
        cluster.run_admin("scrub --wait")
        assert wait_until(lambda: "has failed" in cluster.format_status(), 30)
    cluster.inject_fault(second.node, 0, "slow:100")
    scrub = start_thread(cluster.log_admin, "scrub --wait")
    time.sleep(2)
    assert not scrub.done()
    cluster.inject_fault(first.node, 0, "clear")
    assert wait_until(lambda: "has failed" not in cluster.format_status(), 30)
    cluster.inject_fault(second.node, 0, "clear")
    exit_status, output = scrub.result()
    assert exit_status == 0 or not IS_CONTROL
    if exit_status == 0 and not IS_CONTROL:
        later_output = cluster.check_admin("scrub --wait")
        return f"a scrub that omitted a drive passed: {output}; the next: {later_output}"


settings = {"repair_bytes_per_second": "100KB"}
run_scenario(check_scrub, nodes=10, mounts=1, drives_per_node=1, settings=settings)
