# Bug: K156
"""A repeated `import` skips a file as unchanged although the source has lost an extended attribute,
so the destination keeps it.

--control changes the attribute's value instead.
"""

import os

from harness.commands import check_success
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def read_xattrs(root):
    paths = {name: f"{root}/{name}" for name in ("file", "directory")}
    return {
        name: {key: os.getxattr(path, key) for key in os.listxattr(path)}
        for name, path in paths.items()
    }


def check_cluster(cluster):
    source = f"{cluster.mounts[0]}/source"
    paths = [f"{source}/directory", f"{source}/file"]
    os.makedirs(paths[0])
    write_file(paths[1], b"data")
    for path in paths:
        os.setxattr(path, "user.approved", b"yes")
    check_success(cluster.run_import(source, "/copy"))
    for path in paths:
        if IS_CONTROL:
            os.setxattr(path, "user.approved", b"no")
        else:
            os.removexattr(path, "user.approved")
    output = check_success(cluster.run_import(source, "/copy"))
    expected, actual = read_xattrs(source), read_xattrs(f"{cluster.mounts[0]}/copy")
    if not IS_CONTROL:  # A directory is merged, as by `cp -a` and `tar -x`.
        expected["directory"] = {"user.approved": b"yes"}
    if actual != expected:
        return f"{output} The copy has {actual}, expected {expected}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
