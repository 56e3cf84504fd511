# Bug: K635
"""`tree copy` reads any filesystem, and links only the names of one inode.

The source is an overlay mount whose layers are two filesystems, with the default `xino=off`. Its
files then differ in `st_dev` and can have equal `st_ino`. Each layer has one file with two links.
`--control` puts both layers on one filesystem.
"""

import json
import os

from harness.cluster import log
from harness.commands import BINARY, check_command, run_command
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_overlay_copy(cluster):
    scratch, destination = cluster.scratch_directory, f"{cluster.mounts[0]}/copy"
    for layer in "base", "update":
        os.mkdir(f"{scratch}/{layer}")
        if not IS_CONTROL:
            check_command("mount", "-t", "tmpfs", "tmpfs", f"{scratch}/{layer}")
        write_file(f"{scratch}/{layer}/{layer}-file", f"content of {layer}".encode())
        os.link(f"{scratch}/{layer}/{layer}-file", f"{scratch}/{layer}/{layer}-link")
    os.mkdir(source := f"{scratch}/merged")
    options = f"lowerdir={scratch}/update:{scratch}/base,xino=off"
    check_command("mount", "-t", "overlay", "overlay", "-o", options, source)
    exit_status, output = run_command(BINARY, "tree", "copy", source, destination)
    log(f"`tree copy` exited with {exit_status}: {output}")
    assert exit_status == 0 and len({entry.inode() for entry in os.scandir(destination)}) == 2
    assert json.loads(check_command(BINARY, "tree", "usage", "--json", source))["file_count"] == 2
    return [
        f"{name} has {actual}, expected {expected}, after exit status {exit_status}"
        for name in sorted(os.listdir(source))
        if (actual := read_file(f"{destination}/{name}"))
        != (expected := read_file(f"{source}/{name}"))
    ]


run_scenario(check_overlay_copy, shards=1, drive_size="64MiB", drive_model="none")
