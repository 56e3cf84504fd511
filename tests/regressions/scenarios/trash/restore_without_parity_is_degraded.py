# Bug: K179
"""A node of ten is retired while a tree is in the trash, whose segments then lack a column. After
`trash restore`, `wait-healthy` succeeds at once, because the status still counts those segments as
trash. Two failed nodes then make the restored files unreadable.

--control waits 20 s between `trash restore` and `wait-healthy`.
"""

import shutil
import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("run/step", 16, 3_000_000)
    time.sleep(5)
    shutil.rmtree(path := cluster.dataset.get_path("run"))
    time.sleep(3)
    cluster.check_admin("drain --node 9 --wait")
    cluster.stop_nodes([9])
    cluster.check_admin("remove --node 9")
    cluster.wait_until_healthy()
    cluster.check_admin(f"trash restore {path}")
    time.sleep(20 if IS_CONTROL else 0)
    output = cluster.check_admin("wait-healthy --timeout 60")
    cluster.kill_nodes([0, 5])
    if bad_counts := cluster.dataset.count_bad_files():
        return f"after {output!r} and two failed nodes, reads of 16 files: {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=10, shards=1)
