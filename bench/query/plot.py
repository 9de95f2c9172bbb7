"""Draws the simulated week."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from matplotlib.figure import Figure


def plot_week(fetched: Mapping[str, Sequence[float]], path: Path) -> None:
    """`fetched` has the bytes a query in each hour, by kind of nightly compaction."""
    figure = Figure(figsize=(8, 3.2), layout="constrained")
    axes = figure.subplots()
    for layer, (kind, hourly) in enumerate(fetched.items()):
        days = [(hour + 1) / 24 for hour in range(len(hourly))]
        megabytes = [each / 1e6 for each in hourly]
        axes.plot(days, megabytes, label=f"Each night, {kind}", linewidth=1.2, zorder=-layer)
    axes.set(xlabel="Days since the host started", ylabel="MB fetched a query, footers included")
    axes.set_ylim(bottom=0)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    figure.savefig(path)
