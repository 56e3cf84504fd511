"""The expected content of a file, and random calls that change it."""

from byte_model.worker import (
    MAX_FILE_BYTES,
    READ_DESCRIPTORS,
    WRITE_DESCRIPTORS,
    ViolationError,
)

PAGE_BYTES = 4096
REPLACE_ZEROS = bytes([1, *range(1, 256)])
CHANGE_KINDS = ("write", "append", "store", "truncate", "punch", "zero", "allocate")


def compare_bytes(description, actual, expected, offset=0):
    if actual == expected:
        return
    indexes = [i for i, (a, b) in enumerate(zip(actual, expected, strict=False)) if a != b]
    message = f"{description} at offset {offset}: {len(actual)} bytes, expected {len(expected)}"
    if indexes:
        sample = slice(indexes[0], indexes[0] + 8)
        message += (
            f"; {len(indexes)} differ from {offset + indexes[0]} to {offset + indexes[-1]},"
            f" starting with {actual[sample].hex()}, expected {expected[sample].hex()}"
        )
    raise ViolationError(message)


def generate_nonzero_bytes(random, length):
    return random.randbytes(length).translate(REPLACE_ZEROS)


def choose_length(random):
    return random.randint(1, random.choice((8, 300, PAGE_BYTES, 3 * PAGE_BYTES, 70_000)))


def choose_offset(random, size, max_offset):
    """Prefer the end of the file and the boundaries of pages."""
    offset = random.choice(
        (
            size,
            size + random.randint(-200, 200),
            size + random.randint(-PAGE_BYTES, 2 * PAGE_BYTES),
            random.randint(0, size // PAGE_BYTES + 1) * PAGE_BYTES + random.randint(-1, 1),
            random.randint(0, size),
        )
    )
    return max(0, min(offset, max_offset))


class FileModel:
    def __init__(self):
        self.content = bytearray()

    def choose_change(self, random, kind, visible_size):
        """Return a call of `OpenFile`. A store stays below `visible_size`, to avoid SIGBUS."""
        size, length = len(self.content), choose_length(random)
        # Zeros are what a stale page or the kernel's padding holds, so they are written too.
        data = bytes(length) if random.random() < 0.15 else random.randbytes(length)
        if size > MAX_FILE_BYTES // 8:
            return ("truncate", "write_only", random.randint(0, size // 4))
        offset = choose_offset(random, size, 2 * size + 4 * PAGE_BYTES)
        if kind == "store" and visible_size > 0:
            offset = choose_offset(random, visible_size, visible_size - 1)
            return ("store", offset, data[: visible_size - offset])
        if kind == "append":
            return ("append", random.choice(("append", "append", "write_only")), data)
        if kind == "truncate":
            return ("truncate", random.choice((None, *WRITE_DESCRIPTORS)), offset)
        if kind in ("punch", "zero", "allocate"):
            return ("fallocate", kind, offset, length)
        return ("write", random.choice(WRITE_DESCRIPTORS), offset, data)

    def extend_to(self, size):
        self.content.extend(bytes(max(0, size - len(self.content))))

    def apply_change(self, call):
        """Return the range of the bytes that `call` has set."""
        match call:
            case ("write", _, offset, data) | ("store", offset, data):
                pass
            case ("append", _, data):
                offset = len(self.content)
            case ("truncate", _, size):
                del self.content[size:]
                offset, data = size, b""
            case ("fallocate", "allocate", offset, length):
                offset, data = offset + length, b""
            case ("fallocate", "zero", offset, length):
                data = bytes(length)
            case ("fallocate", "punch", offset, length):
                offset = min(offset, len(self.content))
                data = bytes(min(length, len(self.content) - offset))
        self.extend_to(offset)
        self.content[offset : offset + len(data)] = data
        return range(offset, offset + len(data))

    def verify_range(self, random, worker, byte_range, sources=READ_DESCRIPTORS):
        source, start = random.choice(sources), byte_range.start
        actual = worker.run_call("read", source, start, len(byte_range))
        expected = self.content[start : byte_range.stop]
        compare_bytes(f"mount {worker.mount_index}: read of {source}", actual, expected, start)

    def verify_file(self, random, worker):
        size = len(self.content)
        if (actual_size := worker.run_call("get_size")) != size:
            raise ViolationError(f"mount {worker.mount_index}: size {actual_size}, expected {size}")
        if random.random() < 0.3:
            self.verify_range(random, worker, range(size), ("mapping",))
        else:
            self.verify_range(random, worker, range(size + PAGE_BYTES))
