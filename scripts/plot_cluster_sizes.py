#!/usr/bin/env python3
"""Plots checkpoint times against the number of storage nodes.

Needs matplotlib. The input is a JSON list of objects with `label`, `node_count` and `seconds`.
"""

import argparse
import json
from pathlib import Path

from matplotlib import rc_context
from matplotlib.figure import Figure


def plot_runs(input_path: Path, output_path: Path) -> None:
    runs = json.loads(input_path.read_text())
    figure = Figure(figsize=(9, 3.6), layout="constrained")
    axes = figure.subplots()
    for run in runs:
        axes.scatter([run["node_count"]] * len(run["seconds"]), run["seconds"], label=run["label"])
    axes.set(xlabel="Storage nodes", ylabel="Checkpoint time, seconds", xscale="log")
    node_counts = sorted({run["node_count"] for run in runs})
    axes.set_xticks(node_counts, [str(count) for count in node_counts])
    axes.minorticks_off()
    axes.set_ylim(bottom=0)
    axes.legend(loc="upper left", frameon=False)
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": "sizes"}):
        figure.savefig(output_path, format="svg", metadata={"Date": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    plot_runs(arguments.input_path, arguments.output_path)
