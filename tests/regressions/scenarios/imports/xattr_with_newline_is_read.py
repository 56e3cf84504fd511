# Bug: K56
"""Imports an archive of `tar --xattrs` in which an attribute's value has a newline, and another's
name has `=`.

With --control, the attributes have only letters.
"""

import os

from harness.cluster import log
from harness.commands import check_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_import(cluster):
    source, archive_path = f"{cluster.mounts[0]}/source", f"{cluster.scratch_directory}/archive.tar"
    expected = {
        "a": {"user.note": b"ab" if IS_CONTROL else b"a\nb"},
        "b": {"user.kv" if IS_CONTROL else "user.k=v": b"1"},
    }
    os.mkdir(source)
    for name, attributes in expected.items():
        write_file(f"{source}/{name}", b"content")
        for key, value in attributes.items():
            os.setxattr(f"{source}/{name}", key, value)
    check_command("tar", "--xattrs", "-C", source, "-cf", archive_path, *expected)
    with open(archive_path, "rb") as archive:
        log(*cluster.run_import("-", "/copy", stdin=archive))
    actual = {
        entry.name: {key: os.getxattr(entry, key) for key in os.listxattr(entry)}
        for entry in os.scandir(f"{cluster.mounts[0]}/copy")
    }
    if actual != expected:
        return f"expected {expected}, but the import created {actual}"


run_scenario(check_import, mounts=1)
