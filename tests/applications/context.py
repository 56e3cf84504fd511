"""The directories and the timer that each program receives."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Context:
    """`save_directory` and `load_directory` are one directory, seen through two mounts."""

    save_directory: Path
    load_directory: Path
    local_directory: Path
    seconds_by_phase: dict[str, float] = field(default_factory=dict)

    @contextmanager
    def time_phase(self, phase: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.seconds_by_phase[phase] = time.perf_counter() - start_time

    def get_directory(self, process_index: int) -> Path:
        """Spreads concurrent processes over both mounts."""
        return (self.save_directory, self.load_directory)[process_index % 2]
