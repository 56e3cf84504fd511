# Bug: K146
"""A process that only reads a file can change nothing once an unrelated process has lost its lock
on that file, if a thread that has exited opened it, or if Python's `mmap` has duplicated it.

With --control, the readers open another file.
"""

import fcntl
import os
import subprocess
import sys

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

PROGRAM = """
import fcntl, mmap, os, sys, threading
path = sys.argv[1]
{}
print("ready", flush=True)
input()
open(f"checkpoint-{{os.getpid()}}", "w").close()
"""
READERS = {
    "thread": "(thread := threading.Thread(target=os.open, args=(path, 0))).start(); thread.join()",
    "mmap": "mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)",
}


def start_program(directory, statement, name):
    command = [sys.executable, "-c", PROGRAM.format(statement), name]
    process = subprocess.Popen(
        command, cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    assert process.stdout.readline() == b"ready\n"
    return process


def check_cluster(cluster):
    (first_mount, second_mount), problems = cluster.mounts, []
    for name in ("index", "other"):
        write_file(f"{first_mount}/{name}", b"content")
    holder = start_program(first_mount, "fcntl.flock(os.open(path, 0), fcntl.LOCK_EX)", "index")
    name = "other" if IS_CONTROL else "index"
    readers = {kind: start_program(first_mount, text, name) for kind, text in READERS.items()}
    cluster.network.isolate_mount("mount-0")
    fcntl.flock(os.open(f"{second_mount}/index", os.O_RDONLY), fcntl.LOCK_EX)
    cluster.network.remove_partitions()
    for kind, reader in readers.items():
        reader.communicate(b"\n")
        if reader.returncode:
            problems.append(f"the {kind} reader cannot create a file")
    holder.kill()
    return problems


run_scenario(check_cluster, nodes=5, has_network_faults=True)
