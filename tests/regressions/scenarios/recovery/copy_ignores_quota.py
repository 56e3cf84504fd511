# Bug: K177
"""A quota refuses the copy by which a recovery separates the two names of a renamed file, although
the file is readable and the cluster is empty. They stay hard links, so a write to the old name
destroys the renamed file.

--control sets a quota that has room for the copy.
"""

import os
import time

from harness.cluster import log
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories


def check_cluster(cluster):
    os.mkdir(project := f"{cluster.mounts[0]}/project")
    names = create_shard_directories(project, 2)
    source, target = (f"{project}/{names[shard]}" for shard in (1, 0))
    write_file(f"{source}/model.pt", expected := generate_bytes("model", 4_000_000))
    cluster.check_admin(f"quota set --path {project} --bytes {60 if IS_CONTROL else 6}MiB")
    time.sleep(5)
    cluster.check_admin("metadata copy")
    os.rename(f"{source}/model.pt", f"{target}/release.pt")
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    log(output := cluster.check_admin("metadata recover --accept-loss"))
    cluster.start_mount()
    assert read_file(f"{target}/release.pt") == expected
    write_file(f"{source}/model.pt", b"the next run")
    if (actual := read_file(f"{target}/release.pt")) != expected:
        return f"release.pt contains {actual[:20]!r}; the recovery said {output!r}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)
