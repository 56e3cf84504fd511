# Bug: K57
"""Two names are hard links in version 1 of a tree, and different files in version 2. Both versions
are imported as tar streams.

A failed import is repeated, as its message advises. With --control, version 1 has two copies
instead of hard links.
"""

import os

from harness.cluster import log
from harness.commands import check_command
from harness.files import MIB, generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 5


def import_version(cluster, destination, contents, has_hard_link):
    source = f"{cluster.scratch_directory}/source"
    check_command("rm", "-rf", source)
    os.mkdir(source)
    write_file(f"{source}/a", contents["a"])
    if has_hard_link:
        os.link(f"{source}/a", f"{source}/b")
    else:
        write_file(f"{source}/b", contents["b"])
    check_command("tar", "-C", source, "--mtime=./a", "-cf", f"{source}.tar", "a", "b", cwd=source)
    for _ in range(3):
        with open(f"{source}.tar", "rb") as archive:
            code, output = cluster.run_import("-", destination, stdin=archive)
        log(f"import exited with {code}:", *output.splitlines())
        if code == 0:
            return
    raise RuntimeError("three imports failed")


def check_import(cluster):
    wrong_paths = []
    for round_index in range(ROUND_COUNT):
        destination, contents = (
            f"/corpus-{round_index}",
            {name: generate_bytes(name, MIB) for name in "ab"},
        )
        import_version(cluster, destination, dict.fromkeys("ab", b"version 1"), not IS_CONTROL)
        import_version(cluster, destination, contents, False)
        for name, expected in contents.items():
            if (actual := read_file(f"{cluster.mounts[0]}{destination}/{name}")) != expected:
                log(
                    f"{destination}/{name} has the content of"
                    f" {[other for other in contents if contents[other] == actual]}"
                )
                wrong_paths.append(f"{destination}/{name}")
    if wrong_paths:
        return f"import exited with 0, but these files have wrong bytes: {wrong_paths}"


run_scenario(check_import, mounts=1)
