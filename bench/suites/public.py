"""The public suites. Their text is not ours: it comes from DuckDB's generators and $CLICKBENCH."""

import json
import os
import re
import subprocess
from pathlib import Path

import duckdb

from bench.httpfs import environment
from harness.program import ROOT

HERE = Path(__file__).parent
# queries.sql and create.sql, from the folder duckdb/ of github.com/ClickHouse/ClickBench.
CLICKBENCH = Path(os.environ.get("CLICKBENCH", ROOT.parent / "shared/clickbench"))
HITS_A_FILE = 1_000_000


def write_tpc(suite: str, folder: Path, scale: float) -> None:
    python = environment(ROOT / ".conda-tpc", HERE / "tpc-environment.yml") / "bin/python"
    subprocess.run([python, HERE / "tpc_generator.py", suite, str(scale), folder], check=True)


def tpc_queries(folder: Path) -> dict[str, str]:
    """One has `at` for an alias, which has since become a keyword."""
    queries = json.loads((folder / "queries.json").read_text())
    return {name: re.sub(r"\) AT,", ') "at",', sql) for name, sql in queries.items()}


def clickbench_queries(_folder: Path) -> dict[str, str]:
    lines = (CLICKBENCH / "queries.sql").read_text().splitlines()
    return {f"q{n:02}": sql for n, sql in enumerate(lines)}


def _skewed(count: int) -> str:
    return f"floor(pow({count}, random()))::BIGINT"


def _sometimes(share: float, value: str, otherwise: str) -> str:
    return f"CASE WHEN random() < {share} THEN {value} ELSE {otherwise} END"


def _page(key: str) -> str:
    site = f"CASE WHEN {key} % 5003 = 77 THEN 'google' ELSE 'site' || {key} % 997 END"
    return f"'http://www.' || {site} || '.com/' || md5({key}::VARCHAR) || '/item?id=' || {key}"


def write_hits(folder: Path, scale: float) -> None:
    """The real log is a download of 14 GB. This has its columns and order, and a like skew."""
    engine = duckdb.connect().execute("SET enable_progress_bar = false")
    engine.execute((CLICKBENCH / "create.sql").read_text())
    phrase = f"'words ' || md5({_skewed(10**6)}::VARCHAR)[:20]"
    values = {
        "WatchID": "hash(random()) >> 1",
        "UserID": "hash(visitor) >> 1",
        "ClientIP": "hash(visitor, 1) >> 33",
        "RegionID": "floor(pow(9000, hash(visitor) % 1000 / 1000))",
        "CounterID": "counter",
        "EventTime": "moment",
        "EventDate": "moment::DATE",
        "URL": _page("page"),
        "URLHash": "hash(page) >> 1",
        "Referer": _sometimes(0.8, _page("came_from"), "''"),
        "RefererHash": "hash(came_from) >> 1",
        "Title": "if(page % 2003 = 5, 'Google ', 'About ') || repeat(md5((page // 2)::VARCHAR), 2)",
        "SearchPhrase": _sometimes(0.13, phrase, "''"),
        "MobilePhoneModel": _sometimes(0.06, f"'model ' || {_skewed(160)}", "''"),
        "AdvEngineID": _sometimes(0.006, _skewed(60), "0"),
        "ResolutionWidth": f"800 + 8 * {_skewed(200)}",
    }
    by_type = {"VARCHAR": _sometimes(0.1, f"'v' || {_skewed(50)}", "''"), "TIMESTAMP": "moment"}
    number = _sometimes(0.15, _skewed(30), "0")
    columns = ", ".join(
        f"({values.get(name, by_type.get(kind, number))})::{kind} AS {name}"
        for name, kind, *_ in engine.execute("DESCRIBE hits").fetchall()
    )
    order = "counter, moment::DATE, visitor"
    (folder / "hits").mkdir()
    for file in range(max(1, round(10 * scale))):
        visits = f"""
            SELECT {file} * 100 + 60 + {_skewed(100)} AS counter, {_skewed(10**7)} AS page,
              {_skewed(10**7)} AS came_from, (random() * 2e6)::BIGINT AS visitor,
              TIMESTAMP '2013-07-02' + to_seconds(floor(random() * 30 * 86400)) AS moment
            FROM range({HITS_A_FILE})"""
        rows = engine.sql(f"SELECT {columns} FROM (FROM ({visits}) ORDER BY {order})")
        rows.write_parquet(str(folder / f"hits/{file}.parquet"))
