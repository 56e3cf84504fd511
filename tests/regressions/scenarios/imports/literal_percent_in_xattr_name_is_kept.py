# Bug: K56
"""Imports an archive of Python's `tarfile`, which stores the names of extended attributes
literally.

--control uses names without a percent sign.
"""

import os
import tarfile

from harness.commands import check_success
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    expected = ["user.a", "user.b"] if IS_CONTROL else ["user.a%20b", "user.top10%accuracy"]
    member = tarfile.TarInfo("file")
    member.pax_headers = {f"SCHILY.xattr.{name}": "1" for name in expected}
    with tarfile.open(path := f"{cluster.scratch_directory}/source.tar", "w") as archive:
        archive.addfile(member)
    check_success(cluster.run_import(path, "/copy"))
    if (actual := sorted(os.listxattr(f"{cluster.mounts[0]}/copy/file"))) != expected:
        return f"the attributes are {actual}, expected {expected}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
