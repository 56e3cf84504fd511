"""Emulates faulty memory in a node of the scenario's cluster, which makes its replica diverge."""

import os
import re

from harness.files import MIB, read_text

TARGET, CORRUPT_TARGET = b"correct-target-0123456789", b"corrupt-target-0123456789"
PAGE_BYTES = 4096


def corrupt_memory(pid):
    """Replace TARGET in the resident pages of the writable, anonymous mappings of `pid`."""
    memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
    page_map = os.open(f"/proc/{pid}/pagemap", os.O_RDONLY)
    pattern = r"^(\w+)-(\w+) rw-p \w+ 00:00 0 "
    for addresses in re.findall(pattern, read_text(f"/proc/{pid}/maps"), re.M):
        first, end = (int(address, 16) for address in addresses)
        for start in range(first, end, 4 * MIB):
            length = min(4 * MIB, end - start)
            if any(os.pread(page_map, length // PAGE_BYTES * 8, start // PAGE_BYTES * 8)[7::8]):
                for match in re.finditer(TARGET, os.pread(memory, length, start)):
                    os.pwrite(memory, CORRUPT_TARGET, start + match.start())
