# Bug: K272
"""One mount alone writes and stores to a file while a quota is full for a moment. Once the quota
has room again, the mount drops stores as if another mount had overwritten them, and each `fsync`
fails with ESTALE.

With --control, the quota always has room.
"""

import mmap
import os

from harness.calls import get_outcome, wait_until
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    directory, other_directory = (f"{mount}/team" for mount in cluster.mounts)
    os.mkdir(directory)
    cluster.check_admin("quota set --path", directory, "--bytes", MIB)
    write_file(f"{directory}/file", b"o" * 5000)
    descriptor = os.open(f"{directory}/file", os.O_RDWR)
    direct_descriptor = os.open(f"{directory}/file", os.O_RDWR | os.O_DIRECT)
    first_mapping = mmap.mmap(descriptor, 0)
    first_mapping[3549:] = b"A" * 1451
    os.pwrite(direct_descriptor, b"B" * 8192, 20480)
    os.ftruncate(descriptor, 40960)
    cluster.check_admin("quota set --path", directory, "--bytes", MIB if IS_CONTROL else 1)
    mapping = mmap.mmap(descriptor, 0)
    mapping[31869:31879] = b"C" * 10
    assert get_outcome(os.fsync, descriptor) == ("ok" if IS_CONTROL else "EDQUOT")
    cluster.check_admin("quota set --path", directory, "--bytes", MIB)
    assert os.pwrite(descriptor, b"D" * 12288, 28672) == 12288
    mapping[29915:38915] = b"E" * 9000
    wait_until(lambda: get_outcome(os.fsync, descriptor) != "EDQUOT", 5)
    outcome = get_outcome(os.fsync, descriptor)
    stored_bytes = read_file(f"{other_directory}/file").count(b"E")
    if (outcome, stored_bytes) != ("ok", 9000):
        return f"fsync returned {outcome}, and the file has {stored_bytes} of 9000 stored bytes"


run_scenario(check_cluster, nodes=5)
