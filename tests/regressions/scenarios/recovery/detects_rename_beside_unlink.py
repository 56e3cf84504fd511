# Bug: K176
"""After the metadata copy, a file loses its second hard link and is renamed to another shard. Its
restored link count equals the number of its names, so the recovery leaves the old and the new name
as hard links without a notice. A write to the old name then destroys the renamed file.

--control keeps the second link.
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
    os.link(f"{source}/model.pt", f"{target}/candidate.pt")
    time.sleep(5)
    cluster.check_admin("metadata copy")
    if not IS_CONTROL:
        os.unlink(f"{target}/candidate.pt")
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
