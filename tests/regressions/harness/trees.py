"""Sample directory trees, and descriptions of trees that two copies must share."""

import hashlib
import os
import stat

from harness.commands import check_command
from harness.files import MIB, generate_bytes, read_file, write_file


def create_sample_tree(root, file_count=30):
    """Create entries of every kind, with ACLs, extended attributes, holes and hard links."""
    os.makedirs(f"{root}/shared/deep/er")
    for index in range(file_count):
        os.makedirs(directory := f"{root}/many/{min(index % 10, 2)}", exist_ok=True)
        write_file(f"{directory}/{index:0100}", generate_bytes(index, index % 50 * 100))
    write_file(f"{root}/large", generate_bytes(0, 3 * MIB + 1))
    with open(f"{root}/sparse", "wb") as file:
        os.pwrite(file.fileno(), b"middle", 2 * MIB)
        file.truncate(5 * MIB)
    write_file(os.fsencode(root) + b"/not \xff\nutf-8", b"name")
    write_file(f"{root}/shared/before", b"no inherited ACL")
    check_command("setfacl", "-m", "u:1002:rwx,d:g:2002:r-x,d:u:0:rwx", f"{root}/shared")
    write_file(f"{root}/shared/after", b"inherited ACL")
    os.setxattr(f"{root}/shared/after", "user.digest", b"\0\n=\xff")
    os.chmod(f"{root}/shared/after", 0o440)
    os.mkfifo(f"{root}/shared/fifo")
    os.link(f"{root}/large", f"{root}/shared/deep/link")
    os.symlink("../../outside", f"{root}/shared/symlink")
    os.chmod(f"{root}/large", 0o4755)
    os.chmod(f"{root}/shared/deep", 0o2555)


def list_paths(root):
    paths = ["."]
    for directory, subdirectories, names in os.walk(root):
        paths += (os.path.relpath(f"{directory}/{name}", root) for name in subdirectories + names)
    return sorted(paths)


def describe_tree(root):
    """Return each entry's attributes, content and first link, by relative path."""
    entries, first_links = {}, {}
    for name in list_paths(root):
        status = os.lstat(path := f"{root}/{name}")
        content = os.readlink(path) if stat.S_ISLNK(status.st_mode) else None
        if stat.S_ISREG(status.st_mode):
            content = hashlib.sha256(read_file(path)).hexdigest()
        keys = os.listxattr(path, follow_symlinks=False)
        entries[name] = (
            oct(status.st_mode),
            status.st_uid,
            status.st_gid,
            status.st_mtime_ns,
            content,
            {key: os.getxattr(path, key, follow_symlinks=False) for key in keys},
            first_links.setdefault(status.st_ino, name),
        )
    return entries


def list_differences(root, expected_root):
    actual, expected = describe_tree(root), describe_tree(expected_root)
    names = [name for name in actual | expected if actual.get(name) != expected.get(name)]
    return [
        f"{root}/{name!r}: {actual.get(name)}, expected {expected.get(name)}" for name in names
    ][:5]
