# Bug: K58
"""After interrupted and repeated imports of seeded archives, the tree is that of `tar -x`.

The archives repeat a few names, with one size and time, and link them to each other.
"""

import io
import os
import random
import tarfile

from harness.commands import check_command
from harness.files import MIB, read_file, write_file
from harness.scenario import run_scenario

NAMES = ["a", "b", "c", "deep/er/d", "deep/e"]


def create_archive(generator, prefix):
    buffer, added_names = io.BytesIO(), []
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for name in generator.choices(NAMES, k=8):
            member, data = tarfile.TarInfo(name), prefix + generator.choice([b"1", b"2", b"3"])
            targets = [target for target in added_names if target != name]
            if targets and generator.random() < 0.4:
                member.type, member.linkname = tarfile.LNKTYPE, generator.choice(targets)
            else:
                member.size = len(data)
            archive.addfile(member, io.BytesIO(data))
            added_names.append(name)
    return buffer.getvalue(), added_names


def describe_files(root, archived_names):
    """Return all contents, and which of `archived_names` are links of one file.

    A skipped file keeps its links to names outside the archive.
    """
    paths = check_command("find . -type f", cwd=root).split()
    inodes = [os.stat(f"{root}/{name}").st_ino for name in archived_names]
    return {path: read_file(f"{root}/{path}") for path in paths}, list(map(inodes.index, inodes))


def check_archives(cluster):
    path, reference = (f"{cluster.scratch_directory}/{name}" for name in ("archive", "reference"))
    os.mkdir(reference)
    for seed in range(40):
        generator = random.Random(seed)
        archive, names = create_archive(generator, b"p" * (MIB + 1) * (seed >= 35))
        write_file(path, archive[: generator.randrange(len(archive))])
        cluster.run_import(path, "/tree")
        write_file(path, archive)
        check_command("tar", "-xf", path, "-C", reference)
        for run_index in range(2):
            exit_status, output = cluster.run_import(path, "/tree")
            actual = describe_files(f"{cluster.mounts[0]}/tree", names)
            if exit_status or actual != describe_files(reference, names):
                return f"seed={seed} run_index={run_index}: failure or a different tree: {output}"


run_scenario(check_archives, nodes=5, mounts=1)
