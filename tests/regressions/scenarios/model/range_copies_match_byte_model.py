"""`copy_file_range` between random writes, stores and truncations of open and mapped files."""

import mmap
import os
import random

from harness.files import read_file
from harness.scenario import run_scenario

PAGE_BYTES, STEP_COUNT = mmap.PAGESIZE, 600


def write_model(model: bytearray, offset: int, data: bytes) -> None:
    if data:
        model.extend(bytes(max(offset - len(model), 0)))
        model[offset : offset + len(data)] = data


def check_cluster(cluster) -> str | None:
    generator, names = random.Random(1), ["a", "b", "c"]
    descriptors = [os.open(f"{cluster.mounts[0]}/{name}", os.O_CREAT | os.O_RDWR) for name in names]
    models = [bytearray() for _ in names]
    for step in range(STEP_COUNT):
        index, source = generator.sample(range(len(names)), 2)
        descriptor, model = descriptors[index], models[index]
        offset = generator.randrange(6 * PAGE_BYTES)
        data = generator.randbytes(generator.randrange(1, 2 * PAGE_BYTES))
        match action := generator.choice(["write", "store", "truncate", "copy", "copy", "reopen"]):
            case "write":
                os.pwrite(descriptor, data, offset)
                write_model(model, offset, data)
            case "store" if offset < len(model):
                with mmap.mmap(descriptor, 0) as mapping:
                    data = data[: len(model) - offset]
                    mapping[offset : offset + len(data)] = model[offset : offset + len(data)] = data
            case "truncate":
                os.ftruncate(descriptor, size_bytes := generator.choice([0, offset]))
                model[:] = model[:size_bytes].ljust(size_bytes, b"\0")
            case "copy" if len(model) + len(models[source]) < 40 * PAGE_BYTES:
                end_offset = -(-len(model) // PAGE_BYTES) * PAGE_BYTES
                offset = generator.choice([0, end_offset, end_offset + PAGE_BYTES])
                count = os.copy_file_range(descriptors[source], descriptor, 1 << 30, 0, offset)
                assert count == len(models[source])
                write_model(model, offset, models[source])
            case "reopen":
                os.close(descriptor)
                if read_file(f"{cluster.mounts[1]}/{names[index]}") != model:
                    return f"the other mount has wrong bytes at step {step}"
                descriptors[index] = os.open(f"{cluster.mounts[0]}/{names[index]}", os.O_RDWR)
        if generator.random() < 0.7 and os.pread(descriptors[index], 1 << 20, 0) != model:
            return f"a read has wrong bytes after {action} at step {step}"
    for descriptor in descriptors:
        os.fsync(descriptor)
    cluster.check_admin("fsck")


run_scenario(check_cluster, nodes=5, drive_model="none")
