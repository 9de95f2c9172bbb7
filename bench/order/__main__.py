"""What the order of rows does to fetches, and what sorting costs. Every answer is checked."""

import argparse
import tempfile
from pathlib import Path

from bench.figures import print_table
from bench.order.filters import run_filters
from bench.order.layouts import LAYOUTS, plan_week, run_layout
from bench.order.lookups import run_index, run_lookups
from bench.order.sorting import SHAPES, run_sorting


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["layouts", "lookups", "filters", "index", "sorting"])
    parser.add_argument("--rows", type=int, help="in each hour (default: 1,000,000, or several)")
    parser.add_argument("--extra-columns", type=int, default=0, help="beyond the eight")
    parser.add_argument("--days", type=int, default=5)
    options = parser.parse_args()
    rows = options.rows or 1_000_000
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        if options.part == "lookups":
            print_table(run_lookups(folder, rows, options.extra_columns))
        elif options.part == "filters":
            print_table(run_filters(folder, rows))
        elif options.part == "index":
            print_table(run_index(folder, rows))
        elif options.part == "sorting":
            results = []
            for shape in [(rows, options.extra_columns)] if options.rows else SHAPES:
                with tempfile.TemporaryDirectory() as own:
                    results.append(run_sorting(Path(own), *shape))
            print_table(results)
        else:
            week = plan_week(folder / "lake", options.days, rows)
            tables = []
            for name in LAYOUTS:
                with tempfile.TemporaryDirectory() as own:
                    tables.append(run_layout(Path(own), name, week))
            print("MB that a query needs, on average")
            print_table([needed for needed, _ in tables])
            print("\nMB that a host fetches in the week")
            print_table([fetched for _, fetched in tables])


if __name__ == "__main__":
    main()
