# Bug: K632
"""`export` must warn about a file that changes while it is read, and `import` must fail for an
export that ends between two members. Both run with their default settings.

--control sets RUST_LOG=warn.
"""

import io
import os
import subprocess
import tarfile

from harness.cluster import log
from harness.commands import BINARY
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.tar_archives import build_member

SIZE_BYTES = 8 * MIB


def check_cluster(cluster):
    environment = {key: value for key, value in os.environ.items() if key != "RUST_LOG"}
    environment |= {"RUST_LOG": "warn"} if IS_CONTROL else {}
    config, violations = ["--config", f"{cluster.directory}/mount.toml"], []
    os.mkdir(root := f"{cluster.mounts[0]}/data")
    write_file(f"{root}/model.pt", b"1" * SIZE_BYTES)
    write_file(f"{root}/other.pt", b"2" * SIZE_BYTES)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "env": environment}

    with subprocess.Popen([BINARY, "export", *config, "/data"], bufsize=0, **pipes) as process:
        # The full pipe holds the export in its first file.
        start = b"".join(process.stdout.read(4096) for _ in range(8))
        for name in "model.pt", "other.pt":
            write_file(f"{root}/{name}", b"new")
        rest, messages = process.communicate()
    log(f"export exited with {process.returncode}: {messages.decode()}")
    with tarfile.open(fileobj=io.BytesIO(start + rest)) as archive:
        for member in filter(tarfile.TarInfo.isreg, archive):
            zero_count = archive.extractfile(member).read().count(0)
            if zero_count and os.path.basename(member.name).encode() not in messages:
                violations.append(
                    f"{member.name} has {zero_count} false zeros, and no message names it"
                )
        last_offset = archive.getmembers()[-1].offset

    command = [BINARY, "import", *config, "--incremental", "-", "/restored"]
    result = subprocess.run(command, input=(start + rest)[:last_offset], **pipes)
    log(f"import exited with {result.returncode}: {(result.stdout + result.stderr).decode()}")
    if result.returncode == 0 or b"truncated" not in result.stderr:
        violations.append("import accepted an export without its last member")
    result = subprocess.run(command, input=build_member(b"file", b"other writer"), **pipes)
    if result.returncode != 0 or b"may be truncated" not in result.stderr:
        violations.append(f"import of an archive without end blocks gave {result}")
    return violations


run_scenario(check_cluster, nodes=5, mounts=1)
