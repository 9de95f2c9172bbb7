"""Plots the wait against the number of hosts, from the file that `bench.herd --json` appends to."""

import argparse
import json
import statistics
from pathlib import Path

from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser("bench.herd.plot", description=__doc__)
    parser.add_argument("RUNS", type=Path)
    parser.add_argument("IMAGE", type=Path)
    options = parser.parse_args()
    records = map(json.loads, options.RUNS.read_text().splitlines())
    runs = [run for run in records if run["workload"] == "together"]

    figure = Figure(figsize=(6, 3.4), layout="constrained")
    axes = figure.subplots()
    for system in dict.fromkeys(run["system"] for run in runs):
        own = [run for run in runs if run["system"] == system]
        sizes = sorted({run["hosts"] for run in own})
        for measure, style in (("p99", "o-"), ("p50", "o--")):
            waits = [statistics.median(r[measure] for r in own if r["hosts"] == n) for n in sizes]
            axes.plot(sizes, waits, style, label=f"{system}, {measure}")
    ticks = sorted({run["hosts"] for run in runs})
    axes.set(xscale="log", xlabel="Hosts, all asking at once", ylabel="Wait over the link floor")
    axes.set_xticks(ticks, [str(hosts) for hosts in ticks])
    axes.minorticks_off()
    axes.set_ylim(bottom=1)
    axes.legend()
    figure.savefig(options.IMAGE, dpi=110)


if __name__ == "__main__":
    main()
