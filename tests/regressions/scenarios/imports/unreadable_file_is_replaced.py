# Bug: K213
"""A repeated `import` of an archive fails on a file whose stored bytes give `EIO`.

--control removes no drive.
"""

import os
import tarfile

from harness.cluster import log
from harness.files import generate_bytes, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES = 12_000_000


def check_cluster(cluster):
    write_file(path := f"{cluster.scratch_directory}/file", generate_bytes("file", FILE_BYTES))
    with tarfile.open(archive_path := f"{cluster.scratch_directory}/corpus.tar", "w") as archive:
        archive.add(path, "file")
    assert cluster.run_import(archive_path, "/")[0] == 0
    cluster.dataset.sizes["file"] = FILE_BYTES
    if not IS_CONTROL:
        columns = next(iter(cluster.list_segments().values()))[:3]
        # No rebuild may run between the three failures.
        cluster.stop_nodes(cluster.nodes)
        for column in columns:
            os.unlink(cluster.get_drive_path(column.node, 0))
        cluster.start_nodes(cluster.nodes)
        assert (bad_counts := cluster.dataset.count_bad_files()) == {"EIO": 1}, bad_counts
    exit_status, output = cluster.run_import(archive_path, "/")
    log(output)
    if (bad_counts := cluster.dataset.count_bad_files()) or exit_status:
        return f"import exited with {exit_status}, and reads give {bad_counts}"


run_scenario(check_cluster, mounts=1, nodes=13, drives_per_node=1, shards=1)
