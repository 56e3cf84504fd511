# Bug: K90
"""A mount's memory grows beyond `mount_settings.memory` with the number of files that were looked
up.
"""

import concurrent.futures
import os
import re
import subprocess
import tarfile
import time

from harness.cluster import get_server_pid
from harness.commands import BINARY
from harness.files import MIB, read_file
from harness.scenario import IS_CONTROL, run_scenario

MEMORY_MIB = 128
DIRECTORY_COUNT, FILES_PER_DIRECTORY = 200, 1000


def get_anonymous_mib(pid):
    return int(re.search(rb"RssAnon:\s*(\d+)", read_file(f"/proc/{pid}/status"))[1]) * 1024 // MIB


def import_empty_files(config_path):
    command = [BINARY, "import", "--config", config_path, "--no-verify", "-", "/corpus"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as process:
        for index in range(DIRECTORY_COUNT * FILES_PER_DIRECTORY):
            process.stdin.write(
                tarfile.TarInfo("{}/{}".format(*divmod(index, FILES_PER_DIRECTORY))).tobuf(
                    tarfile.USTAR_FORMAT
                )
            )
        process.stdin.write(bytes(1024))
    if process.returncode:
        raise RuntimeError(f"import exited with {process.returncode}")


def stat_files(directory):
    for index in range(FILES_PER_DIRECTORY):
        os.stat(f"{directory}/{index}")


def test_memory(cluster):
    config_path = f"{cluster.directory}/mount.toml"
    import_empty_files(config_path)
    print(f"imported {DIRECTORY_COUNT * FILES_PER_DIRECTORY} files", flush=True)
    config = re.sub(
        r"write_buffer = .*\nread_buffer = .*",
        f'memory = "{MEMORY_MIB}MiB"',
        read_file(config_path).decode(),
    )
    with open(f"{cluster.directory}/small.toml", "w") as file:
        file.write(config)
    mount = f"{cluster.scratch_directory}/small"
    os.mkdir(mount)
    process = subprocess.Popen(
        [BINARY, "mount", "--config", file.name, mount], stderr=subprocess.DEVNULL
    )
    try:
        while not os.path.ismount(mount) and process.poll() is None:
            time.sleep(0.1)
        initial_mib = get_anonymous_mib(get_server_pid(process.pid))
        directories = [
            f"{mount}/corpus/{0 if IS_CONTROL else index}" for index in range(DIRECTORY_COUNT)
        ]
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(stat_files, directories))
        time.sleep(15)
        final_mib = get_anonymous_mib(get_server_pid(process.pid))
    finally:
        process.kill()
    print(
        f"anonymous memory: {initial_mib} MiB after mounting, {final_mib} MiB after the scan and 15"
        " s idle"
    )
    if final_mib > MEMORY_MIB:
        return (
            f"an idle mount without open files holds {final_mib} MiB, with memory ="
            f" {MEMORY_MIB} MiB"
        )


run_scenario(test_memory, nodes=5, metadata_drive_size="512MiB", mounts=1)
