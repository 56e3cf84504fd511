"""After its writes are dropped, the writer's fstat shows the old size without an error."""

import os

from harness.calls import get_outcome, wait_until
from harness.files import drop_refused_writes
from harness.scenario import run_scenario


def check_cluster(cluster):
    os.mkdir(directory := f"{cluster.mounts[0]}/run")
    descriptor = os.open(f"{directory}/file", os.O_WRONLY | os.O_CREAT)
    cluster.check_admin("quota", "set", "--path", directory, "--bytes", 1)
    os.write(descriptor, b"data")
    assert get_outcome(os.fsync, descriptor) == "EDQUOT"
    assert os.fstat(descriptor).st_size == 4
    drop_refused_writes(descriptor)
    outcome = get_outcome(wait_until, lambda: os.fstat(descriptor).st_size == 0, 60)
    assert os.stat(f"{directory}/file").st_size == 0
    assert os.fstat(os.open(f"{directory}/file", os.O_WRONLY)).st_size == 0
    assert get_outcome(os.close, descriptor) == "EDQUOT"
    return f"the outcome of fstat is {outcome}, expected EDQUOT" if outcome != "EDQUOT" else None


run_scenario(check_cluster, nodes=5, mounts=1)
