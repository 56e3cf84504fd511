# Bug: K118
"""The switch port of a shard's leader drops packets over 1,500 bytes, as after the loss of its
jumbo frame setting. Sixteen loaders list a directory and read its files. The control drops all
packets of that node.
"""

import os
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import KIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    completion_times = [time.monotonic()] * 16

    def read_corpus(rank):
        while True:
            for name in os.listdir(mount := cluster.mounts[rank % 2])[rank::16]:
                read_file(f"{mount}/{name}")
            completion_times[rank] = time.monotonic()
            time.sleep(2)

    for index in range(200):
        write_file(f"{cluster.mounts[0]}/sample{index}", os.urandom(100 * KIB))
    readers = [start_thread(get_outcome, read_corpus, rank) for rank in range(16)]
    time.sleep(3)
    leader = cluster.get_status()["shards"][0]["leader"]
    group_id = cluster.get_group_id(f"node-{leader}")
    max_packet_bytes = 0 if IS_CONTROL else 1500
    cluster.network.drop_packets(
        [f"meta skgid {group_id} ct mark set 9\nct mark 9 meta length > {max_packet_bytes}"]
    )
    for _ in range(9):
        time.sleep(10)
        status, waits = (
            cluster.get_status(),
            sorted(round(time.monotonic() - value) for value in completion_times),
        )
        log(
            "waits",
            waits,
            status["health"],
            "faulty node",
            leader,
            "leader",
            status["shards"][0]["leader"],
            [reader.result() for reader in readers if reader.done()],
        )
        if waits[-1] >= 30:
            return (
                f"a loader has waited for {waits[-1]} s; status:"
                f" {[problem['description'] for problem in status['problems']]}"
            )


run_scenario(check_cluster, drive_size="64MiB", shards=1, has_network_faults=True)
