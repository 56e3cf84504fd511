# Bug: K47
"""GNU `tar --sparse` archives a file whose writer skipped some ranges with lseek, as linkers and
HDF5 do.

With --control, the writer writes the same content without skipping.
"""

import os
import tarfile

from harness.cluster import log
from harness.commands import check_command, run_command
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

DATA_RANGES = [(0, 1500), (4096, 300), (8192, 200), (20000, 3000), (40000, 100)]


def list_archive_defects(directory, archive_path):
    os.mkdir(directory)
    with open(f"{directory}/a", "wb") as file:
        if IS_CONTROL:
            file.write(bytes(sum(DATA_RANGES[-1])))
        for offset, size in DATA_RANGES:
            file.seek(offset)
            file.write(generate_bytes(offset, size))
    write_file(f"{directory}/b", b"second file\n")
    check_command("tar", "--sparse", "-C", directory, "-cf", archive_path, "a", "b")
    defects = []
    code, output = run_command("tar", "-xOf", archive_path, "b")
    if (code, output) != (0, "second file"):
        log(output)
        defects.append("tar cannot extract b")
    with tarfile.open(archive_path) as archive:
        contents = {member.name: archive.extractfile(member).read() for member in archive}
    for name in "ab":
        if contents.get(name) != read_file(f"{directory}/{name}"):
            defects.append(
                f"tarfile returns wrong bytes for {name}"
                if name in contents
                else f"tarfile omits {name}"
            )
    return defects


def check_archive(cluster):
    archive_path = f"{cluster.scratch_directory}/archive.tar"
    assert not list_archive_defects(f"{cluster.scratch_directory}/tree", archive_path), (
        "the workload fails on tmpfs"
    )
    defects = list_archive_defects(f"{cluster.mounts[0]}/tree", archive_path)
    if defects:
        return f"tar exited with 0 and wrote a corrupt archive: {'; '.join(defects)}"


run_scenario(check_archive, mounts=1)
