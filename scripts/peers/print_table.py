"""Turns tab-separated lines of filesystem, figure and value into a table of medians and ranges."""

import statistics
import sys
from collections import defaultdict


def format_values(values: list[float]) -> str:
    if not values:
        return ""
    return f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})"


def main() -> None:
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)
    for line in sys.stdin:
        filesystem, figure, value = line.split("\t")
        samples[filesystem, figure].append(float(value))
    filesystems, figures = (list(dict.fromkeys(key[index] for key in samples)) for index in (0, 1))
    print("| |", " | ".join(filesystems), "|")
    print("|---" * (1 + len(filesystems)) + "|")
    for figure in figures:
        cells = (format_values(samples[filesystem, figure]) for filesystem in filesystems)
        print(f"| {figure} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
