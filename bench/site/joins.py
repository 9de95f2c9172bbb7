"""Joins of many small, wide tables, where metadata is a large part of the bytes."""

import contextlib
import random
import subprocess
import time
from pathlib import Path

import duckdb
import numpy
import pyarrow
import pyarrow.parquet

from bench.site.stage import Figures, Stage
from bench.ticks import footer, keep_encoding, same_rows
from harness.draws import zipf
from harness.host_client import HostConnection

TABLES, COLUMNS, ROWS, ROW_GROUPS = 24, 60, 32_768, 4
TABLES_JOINED = 6
QUERIES_A_HOST = 5


def _publish(stage: Stage, table: int) -> Path:
    numbers = numpy.random.default_rng(table)
    columns = {"id": numbers.permutation(ROWS)}
    columns |= {f"c{at}": numbers.integers(0, 2**40, ROWS) for at in range(1, COLUMNS)}
    system, program = stage.system, stage.setting.program
    file = system.folder / f"t{table}.parquet"
    pyarrow.parquet.write_table(
        pyarrow.table(columns), file, ROWS // ROW_GROUPS, use_dictionary=False, compression="none"
    )
    command = [program, "publish", file.stem, file, *keep_encoding(program)]
    command += ["--config", system.folder / "publisher/config.toml"]
    subprocess.check_output([*system.network.machines["publisher"].enter, *map(str, command)])
    return file


def _chunk_bytes(file: Path, column: int) -> int:
    groups = map(footer(file).row_group, range(ROW_GROUPS))
    return sum(group.column(column).total_compressed_size for group in groups)


def joins(stage: Stage, draw: random.Random) -> Figures:
    """Hosts take turns to join a few tables, on a column of each. All are drawn by Zipf's law."""
    files = [_publish(stage, table) for table in range(TABLES)]
    plain = duckdb.connect()
    for file in files:
        plain.read_parquet(str(file)).create_view(file.stem)
    stage.take_crossed_bytes()
    needed, waits = set[tuple[Path, int]](), []
    for host in stage.system.hosts * QUERIES_A_HOST:
        chosen = {zipf(draw, files): zipf(draw, range(1, COLUMNS)) for _ in range(TABLES_JOINED)}
        sums = ", ".join(f"sum({file.stem}.c{column})::VARCHAR" for file, column in chosen.items())
        first, *others = (file.stem for file in chosen)
        sql = f"SELECT {sums} FROM {first}" + "".join(f" JOIN {t} USING (id)" for t in others)
        sent = time.monotonic()
        with contextlib.closing(HostConnection(host.socket)) as connection:
            reply = connection.call("/v1/query", {"sql": sql})
        waits.append(time.monotonic() - sent)
        assert same_rows(reply["rows"], plain.execute(sql).fetchall()), reply
        needed |= {(file, column) for file in chosen for column in (0, chosen[file])}
    footers = sum(footer(file).serialized_size for file, column in needed if column == 0)
    return stage.figures(footers + sum(_chunk_bytes(*each) for each in needed), waits)
