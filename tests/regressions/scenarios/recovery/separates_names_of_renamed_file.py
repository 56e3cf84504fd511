# Bug: K121
"""Renames a file to another shard after a metadata copy, recovers the source's shard, and writes
the old name again.

--control renames before the copy.
"""

import os
import re
import time

from harness.cluster import log
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"directory-{index}/file": 1 for index in range(1500)})
    directories = {
        os.stat(f"{cluster.mounts[0]}/{name}").st_ino >> 52: os.path.dirname(
            f"{cluster.mounts[0]}/{name}"
        )
        for name in sizes
    }
    source, target = f"{directories[1]}/model.pt", f"{directories[0]}/release.pt"
    write_file(source, expected := generate_bytes("release", 4_000_000))
    time.sleep(5)
    if IS_CONTROL:
        os.rename(source, target)
    listing = cluster.check_admin("metadata copy")
    if not IS_CONTROL:
        os.rename(source, target)
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(re.search(r"shard 1 +yes +(\S+)", listing)[1].split(","))
    output = cluster.check_admin("metadata recover --accept-loss")
    cluster.start_mount()
    assert "release.pt" in output or not os.path.exists(source), output
    cluster.log_admin("fsck")
    assert read_file(target) == expected
    log("link count of release.pt:", os.stat(target).st_nlink)
    write_file(source, b"the next run")
    actual = read_file(target)
    if actual != expected:
        return f"release.pt has {len(actual)} bytes, starting with {actual[:7]!r}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)
