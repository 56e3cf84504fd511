# Bug: K641
"""The restore of an export must cost time and space for a sparse file's data, not for its holes.

One file has 4 KiB in each MiB, and is restored under the quota of its source. Another has 8 KiB in
1 TiB, like a new LMDB database. --control restores the same archives into the mount with GNU tar.
"""

import os
import time

from harness.commands import BINARY, TIMEOUT_EXIT_STATUS, check_command, run_command
from harness.files import KIB, MIB, generate_bytes
from harness.scenario import IS_CONTROL, run_scenario

RESTORE_TIMEOUT_SECONDS = 30
FILES = {
    "scattered": (200 * MIB, range(0, 200 * MIB, MIB)),
    "database": (int(os.environ.get("DATABASE_GIB", "1024")) << 30, (0, 4 * KIB)),
}


def check_restores(cluster):
    mount, archive, violations = cluster.mounts[0], f"{cluster.scratch_directory}/archive", []
    config = f"{cluster.directory}/mount.toml"
    for name, (size_bytes, offsets) in FILES.items():
        source, restored = f"{mount}/{name}", f"{mount}/{name}-restored"
        for directory in source, restored:
            os.mkdir(directory)
            cluster.check_admin(f"quota set --path {directory} --bytes 50MB")
        with open(f"{source}/file", "wb") as file:
            file.truncate(size_bytes)
            for offset in offsets:
                os.pwrite(file.fileno(), generate_bytes(offset, 4 * KIB), offset)
        check_command(f"{BINARY} export --config {config} /{name} > {archive}")
        command = BINARY, "import", "--config", config, archive, f"/{name}-restored"
        if IS_CONTROL:
            command = "tar", "-xpf", archive, "-C", restored
        start_time = time.monotonic()
        exit_status, output = run_command(*command, timeout=RESTORE_TIMEOUT_SECONDS)
        subject = f"{name}: the restore of an archive of {os.path.getsize(archive) // KIB} KiB"
        print(f"{subject} took {time.monotonic() - start_time:.1f} s")
        if exit_status == TIMEOUT_EXIT_STATUS:
            violations.append(f"{subject} exceeded {RESTORE_TIMEOUT_SECONDS} s")
        elif exit_status:
            violations.append(f"{subject} exited with {exit_status}: {output[-300:]}")
        else:
            with open(f"{restored}/file", "rb") as file:
                assert os.fstat(file.fileno()).st_size == size_bytes
                for offset in offsets:
                    assert os.pread(file.fileno(), 4 * KIB, offset) == generate_bytes(
                        offset, 4 * KIB
                    )
            # The repetition compares the file, and the last import reads a sparse local one.
            local = f"{cluster.scratch_directory}/{name}"
            os.mkdir(local)
            check_command("tar", "-xpf", archive, "-C", local)
            for path, suffix, expected in (archive, "restored", 0), (local, "local", 1):
                output = check_command(
                    BINARY, "import", "--config", config, path, f"/{name}-{suffix}"
                )
                used_bytes = os.stat(f"{mount}/{name}-{suffix}/file").st_blocks * 512
                if f"Copied {expected} " not in output or used_bytes != len(offsets) * 4 * KIB:
                    violations.append(f"{path}: {used_bytes} bytes are allocated after {output}")
    return violations


run_scenario(check_restores, drive_model="none")
