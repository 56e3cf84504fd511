# Bug: K97
"""`import` applies global pax records, refuses negative owners, and follows a link as SOURCE."""

import os
import stat
import tarfile

from harness.commands import check_success
from harness.scenario import run_scenario


def create_member(name, **fields):
    member = tarfile.TarInfo(name)
    for key, value in fields.items():
        setattr(member, key, value)
    return member


def check_owners(cluster):
    path, root = f"{cluster.scratch_directory}/archive.tar", f"{cluster.mounts[0]}/archive"
    with tarfile.open(path, "w", pax_headers={"uid": "1042", "gid": "1043"}) as archive:
        archive.addfile(create_member("implied/global", mode=0o4755, mtime=5e-05))
        archive.addfile(create_member("negative", mode=0o4755, uid=-2))
        archive.addfile(create_member("refused", type=tarfile.DIRTYPE, mode=0o700, uid=-2))
        archive.addfile(create_member("refused/file"))
        archive.addfile(create_member("link", type=tarfile.LNKTYPE, linkname="absent/target"))
    exit_status, _ = cluster.run_import(path, "/archive")
    if (exit_status, names := sorted(os.listdir(root))) != (1, ["implied", "refused"]):
        return [f"import exited with {exit_status} and created {names}"]
    status = os.stat(f"{root}/implied/global")
    modes = [stat.S_IMODE(os.stat(f"{root}/{name}").st_mode) & 0o777 for name in names]
    actual = status.st_uid, status.st_gid, status.st_mtime_ns, modes
    expected = 1042, 1043, 50_000, [0o755, 0o700]
    return [f"uid, gid, time and modes are {actual}, expected {expected}"] * (actual != expected)


def check_linked_source(cluster):
    os.mkdir(source := f"{cluster.scratch_directory}/source")
    os.setxattr(source, "user.version", b"1")
    os.symlink(source, f"{source}-link")
    check_success(cluster.run_import(f"{source}-link", "/tree"))
    names = os.listxattr(f"{cluster.mounts[0]}/tree")
    return [f"the destination has the attributes {names}"] * (names != ["user.version"])


run_scenario(
    lambda cluster: check_owners(cluster) + check_linked_source(cluster), nodes=5, mounts=1
)
