"""Writes a market's day of ticks, sorted by symbol as the manual advises. The same on every run."""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from bench import tape
from bench.fleet import market_day as day
from bench.fleet import totals
from bench.fleet.torrent import describe_payload
from bench.order.market import ranked_symbols
from harness.program import run

ROW_GROUPS = {"quiet": 2, "open": 16}
# A tape's rows are 1.5 ms apart, and must stay within their hour.
ROWS_MAX = 140_000


def _hour(hour: int, rows: int) -> pa.Table:
    start = totals.FIRST_HOUR + timedelta(hours=hour) - datetime(1970, 1, 1)
    shift = pa.scalar(start // timedelta(seconds=1) * 10**9 - tape.START_NS, pa.duration("ns"))
    drawn = ranked_symbols(tape.SYMBOLS)
    named = dict(zip(totals.SYMBOL_RANKS, totals.SYMBOLS, strict=True))
    symbols = pa.array(named.get(rank, name) for rank, name in enumerate(drawn, start=1))
    columns: dict[str, pa.ChunkedArray] = {}
    for number in range(day.TAPES):
        trades = tape.trades(rows, seed=hour * day.TAPES + number)
        own = dict(zip(trades.column_names, trades.columns, strict=True))
        own["symbol"] = symbols.take(pc.index_in(own["symbol"], pa.array(drawn)))
        own["ts"] = pc.add(own["ts"], shift)
        ordered = pa.table(own).sort_by([("symbol", "ascending"), ("ts", "ascending")])
        columns |= {day.column_name(name, number): ordered[name] for name in day.TAPE}
    return pa.table(columns).select(day.COLUMNS)


def write_hour(folder: Path, hour: int, rows: int) -> Path:
    """With pyarrow's default encodings and codec."""
    path = folder / f"ticks-{hour:06}.parquet"
    groups = ROW_GROUPS["open" if hour in day.OPEN else "quiet"]
    pq.write_table(_hour(hour, groups * rows), path, row_group_size=rows)
    return path


def describe(file: Path) -> dict[str, Any]:
    footer = pq.read_metadata(file)
    groups = [footer.row_group(group) for group in range(footer.num_row_groups)]
    sizes = {
        name: sum(group.column(index).total_compressed_size for group in groups)
        for index, name in enumerate(day.COLUMNS)
    }
    return totals.of_file(file, day.COLUMNS[1:]) | {"sizes": sizes | {"": footer.serialized_size}}


def main() -> None:
    parser = argparse.ArgumentParser("bench.fleet.market_files", description=__doc__)
    parser.add_argument("sources", type=Path, help="gets the files, for the publisher")
    parser.add_argument("--market", type=Path, help="gets the right answers")
    parser.add_argument("--torrent", action="store_true", help="and libtorrent's description")
    parser.add_argument("--rows", type=int, default=131_072, help="in a row group")
    parser.add_argument("--threads", type=int, default=4, help="each takes up to 4 GB")
    options = parser.parse_args()
    if options.rows > ROWS_MAX:
        parser.error(f"at most {ROWS_MAX} rows fit")
    folder = options.sources / "ticks"
    folder.mkdir(parents=True, exist_ok=True)
    large = f"--large-columns=ts,{','.join(totals.SIGNALS)}"
    shape = [f"--files={len(day.FILLER_FILES)}", "--row-groups=48", f"--rows={options.rows // 2}"]
    run("generate", options.sources / day.FILLER, *shape, "--columns=41", large, "--overwrite")
    with ThreadPoolExecutor(options.threads) as pool:
        hours = range(day.OPEN.stop)[::-1]
        files = sorted(pool.map(lambda hour: write_hour(folder, hour, options.rows), hours))
    if options.market:
        options.market.mkdir(parents=True, exist_ok=True)
        (options.market / "totals.json").write_text(json.dumps(list(map(describe, files))))
        if options.torrent:
            describe_payload(day.Market(options.market), options.sources)


if __name__ == "__main__":
    main()
