# Bug: K861
"""A quota counts no holes, and a clone has no reservation, so a clone whose data fits succeeds.

Two files with 1 MiB of data are cloned into a tree with a quota of 10 MiB: a sparse one of 100 MiB
by `copy_file_range`, and one with 50 MiB reserved by `tree clone`. `--control` sets a quota of
1 GiB.
"""

import os

from harness.calls import get_outcome
from harness.commands import check_command
from harness.files import MIB, generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

LIMIT = "1GiB" if IS_CONTROL else "10MiB"


def copy_range(source_path: str, destination_path: str) -> None:
    with open(source_path, "rb") as source, open(destination_path, "wb") as destination:
        while os.copy_file_range(source.fileno(), destination.fileno(), 1 << 30):
            pass


def check_cluster(cluster) -> list[str]:
    (mount,) = cluster.mounts
    for name in "tenant", "source":
        os.mkdir(f"{mount}/{name}")
    cluster.check_admin(f"quota set --path {mount}/tenant --bytes {LIMIT}")
    for name in "sparse", "source/reserved":
        write_file(f"{mount}/{name}", generate_bytes(name, MIB))
    os.truncate(f"{mount}/sparse", 100 * MIB)
    check_command("fallocate", "--keep-size", "--length", 50 * MIB, f"{mount}/source/reserved")
    violations = []
    exit_status, output = cluster.run_binary(
        "tree", "clone", f"{mount}/source", f"{mount}/tenant/c"
    )
    if exit_status:
        violations.append(f"`tree clone` exited with {exit_status}: {output}")
    outcome = get_outcome(copy_range, f"{mount}/sparse", f"{mount}/tenant/sparse")
    if (used_bytes := cluster.get_quotas()["/tenant"]["used_bytes"]) > 2 * MIB or outcome != "ok":
        violations.append(f"copy_file_range gave {outcome}, and the usage is {used_bytes} bytes")
    return violations


run_scenario(check_cluster, mounts=1, shards=1)
