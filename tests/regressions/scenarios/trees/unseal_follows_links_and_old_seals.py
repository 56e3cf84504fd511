# Bug: K644
"""`tree unseal` fails exactly for the files that stay sealed, and counts each other entry once.

With $SHINGLEFS_PREVIOUS, a binary of 7321e86e, it also removes a file's seal of itself (K623).
"""

import os

from harness.calls import get_outcome
from harness.commands import BINARY, check_command, check_success
from harness.files import write_file
from harness.mount_requests import apply_seal_batch
from harness.scenario import run_scenario

PREVIOUS_BINARY = os.environ.get("SHINGLEFS_PREVIOUS")


def check_cluster(cluster):
    cluster.binary = BINARY
    cluster.upgrade_mount()
    mount = cluster.mounts[0]
    for name in "first/a", "first/b", "second":
        os.makedirs(f"{mount}/{name}")
    for name, link in ("internal", "first/b/internal"), ("shared", "second/shared"):
        write_file(f"{mount}/first/a/{name}", b"data")
        os.link(f"{mount}/first/a/{name}", f"{mount}/{link}")
    for name in "first", "second":
        check_success(cluster.run_binary("tree", "seal", f"{mount}/{name}"))
    exit_status, output = cluster.run_binary("tree", "unseal", f"{mount}/first")
    assert exit_status == 1 and output.count("stays sealed") == 1, output
    assert "a/shared" in output and "internal" not in output, output
    assert get_outcome(write_file, f"{mount}/first/a/internal", b"") == "ok"
    check_success(cluster.run_binary("tree", "unseal", f"{mount}/second"))
    assert "6 entries" in check_success(cluster.run_binary("tree", "unseal", f"{mount}/first"))

    os.chmod(path := f"{mount}/first/a/internal", 0o755)
    assert get_outcome(apply_seal_batch, path, [], True) == "ENOTDIR"
    if PREVIOUS_BINARY:
        check_command(PREVIOUS_BINARY, "upgrade", "mount", mount)
        apply_seal_batch(path, [], True)
        cluster.upgrade_mount()
        check_success(cluster.run_binary("tree", "unseal", f"{mount}/first"))
    check_success(cluster.run_binary("tree", "remove", f"{mount}/first"))


run_scenario(check_cluster, binary=PREVIOUS_BINARY or BINARY, nodes=5, mounts=1, drive_model="none")
