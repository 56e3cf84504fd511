#!/usr/bin/env python3
"""Plots the checkpoint times of `shinglefs bench checkpoint --json` reports.

Needs matplotlib. Each report is labelled with its file name.
"""

import argparse
import json
from pathlib import Path

from matplotlib import rc_context
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

TARGET_SECONDS = 2


def plot_reports(report_paths: list[Path], output_path: Path) -> None:
    reports = {path.stem: json.loads(path.read_text()) for path in report_paths}
    figure = Figure(figsize=(9, 3.2), layout="constrained")
    axes = figure.subplots()
    for label, report in reports.items():
        times = [checkpoint["rename_seconds"] for checkpoint in report["checkpoints"]]
        axes.plot(range(1, len(times) + 1), times, marker="o", markersize=4, label=label)
    roofline_seconds = max(report["roofline_seconds"] for report in reports.values())
    axes.axhline(TARGET_SECONDS, color="#b22222", linestyle="--", linewidth=1, label="target")
    axes.axhline(roofline_seconds, color="#777777", linestyle=":", linewidth=1, label="roofline")
    axes.set(xlabel="Checkpoint", ylabel="Slowest rank, seconds")
    axes.set_ylim(bottom=0)
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.legend(loc="lower right", ncols=len(reports) + 2, frameon=False)
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": "checkpoints"}):
        figure.savefig(output_path, format="svg", metadata={"Date": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_paths", type=Path, nargs="+")
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    plot_reports(arguments.report_paths, arguments.output_path)
