#!/usr/bin/env python3
"""Plots the readers' throughput and the events of a `shinglefs bench --json` report.

Needs matplotlib.
"""

import argparse
import json
from pathlib import Path

from matplotlib import rc_context
from matplotlib.figure import Figure

WINDOW_SECONDS = 10
GUARD_PERCENT = 90
EVENT_COLORS = {"rebuild": "#dbe7f3", "checkpoint": "#f3c58f", "restore": "#bfe0b8"}


def plot_report(report_path: Path, output_path: Path) -> None:
    report = json.loads(report_path.read_text())
    readers = report["readers"]
    paces = [100 * count / readers["bytes_per_second"] for count in readers["bytes_by_second"]]
    window_ends = range(WINDOW_SECONDS, len(paces) + 1)
    window_paces = [sum(paces[end - WINDOW_SECONDS : end]) / WINDOW_SECONDS for end in window_ends]

    figure = Figure(figsize=(9, 3.2), layout="constrained")
    axes = figure.subplots()
    for name, color in EVENT_COLORS.items():
        events = [event for event in report["events"] if event["name"] == name]
        for index, event in enumerate(events):
            label = None if index else name
            axes.axvspan(event["start_seconds"], event["end_seconds"], color=color, label=label)
    axes.stairs(paces, baseline=None, color="#777777", label="each second")
    axes.plot(window_ends, window_paces, color="#14508c", label=f"last {WINDOW_SECONDS} s")
    axes.axhline(GUARD_PERCENT, color="#b22222", linestyle="--", linewidth=1, label="guard")
    axes.set(xlabel="Seconds", ylabel="Readers, % of their pace", xlim=(0, len(paces)))
    axes.set_ylim(bottom=0)
    axes.legend(loc="lower right", ncols=5)
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": "readers"}):
        figure.savefig(output_path, format="svg", metadata={"Date": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_path", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    plot_report(arguments.report_path, arguments.output_path)
