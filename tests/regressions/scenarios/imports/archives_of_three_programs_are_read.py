# Bug: K56
"""`import` reproduces a tree from the archives of GNU tar, bsdtar and tarfile, and
skips it later.
"""

import os
import tarfile

from harness.commands import check_command, check_success
from harness.files import KIB, MIB, generate_bytes, read_file, write_file
from harness.scenario import run_scenario

GNU_PAX = "tar --sparse --xattrs --format=pax --sparse-version"
# The value says whether the format stores extended attributes.
WRITERS = {
    "tar --sparse --format=gnu": False,
    "tar --sparse --format=oldgnu --label=volume --incremental": False,
    f"{GNU_PAX}=0.0": True,
    f"{GNU_PAX}=0.1": True,
    f"{GNU_PAX}=1.0": True,
    "LC_ALL=C.UTF-8 bsdtar": True,
    "LC_ALL=C.UTF-8 bsdtar --options xattrheader=LIBARCHIVE": True,
    "tarfile": False,
}


def create_source(source):
    os.makedirs(directory := f"{source}/{'d' * 120}\né", 0o750)
    write_file(path := f"{directory}/{'f' * 200}\n1 size=0", b"long name")
    os.link(path, f"{source}/link")
    os.symlink(path, f"{source}/symlink")
    os.chown(path, 3_000_000, 4_000_000)
    for name, value in {"user.a=b%3D é": bytes(range(256)), "user.empty": b""}.items():
        os.setxattr(path, name, value)
    for name, range_count, size in [("hole", 0, MIB), ("few", 2, 3 * MIB), ("many", 200, 0)]:
        with open(f"{directory}/{name}", "wb") as file:
            file.truncate(size)
            for index in range(range_count):
                os.pwrite(file.fileno(), generate_bytes(index, 700), (index + 1) * 17 * KIB)


def describe_tree(root, has_xattrs):
    entries = {}
    for directory, directory_names, file_names in os.walk(root):
        for path in (f"{directory}/{name}" for name in directory_names + file_names):
            status = os.lstat(path)
            entry = [status.st_mode, status.st_uid, status.st_gid, int(status.st_mtime)]
            if os.path.islink(path):
                entry.append(os.readlink(path))
            elif os.path.isfile(path):
                entry += [status.st_nlink, read_file(path)]
                entry.append(
                    has_xattrs and {key: os.getxattr(path, key) for key in os.listxattr(path)}
                )
            entries[os.path.relpath(path, root)] = entry
    return entries


def check_formats(cluster):
    source, violations = f"{cluster.scratch_directory}/source", []
    create_source(source)
    for index, (writer, has_xattrs) in enumerate(WRITERS.items()):
        if writer == "tarfile":
            with tarfile.open(f"{source}.tar", "w") as archive:
                archive.add(source, ".")
        else:
            check_command(f"{writer} -cf {source}.tar -C {source} .")
        exit_status, output = cluster.run_import(f"{source}.tar", f"/{index}")
        expected = describe_tree(source, has_xattrs)
        actual = describe_tree(f"{cluster.mounts[0]}/{index}", has_xattrs)
        if exit_status or actual != expected:
            names = [
                name[-9:] for name in expected | actual if actual.get(name) != expected.get(name)
            ]
            violations.append(f"{writer}: {names} differ; {output[-300:]}")
        elif "Copied 0 " not in check_success(cluster.run_import(f"{source}.tar", f"/{index}")):
            violations.append(f"{writer}: the repeated import copied entries")
    return violations


run_scenario(check_formats, nodes=5, mounts=1)
