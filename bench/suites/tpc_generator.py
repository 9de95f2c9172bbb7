"""Writes a TPC suite's tables and queries: SUITE SCALE FOLDER. It runs in its own environment."""

import json
import sys
from pathlib import Path

import duckdb


def main(suite: str, scale: str, folder: Path) -> None:
    engine = duckdb.connect(config={"autoinstall_known_extensions": False})
    engine.execute(f"CALL {'dbgen' if suite == 'tpch' else 'dsdgen'}(sf = {float(scale)})")
    for (table,) in engine.execute("SHOW TABLES").fetchall():
        (folder / table).mkdir()
        engine.table(table).write_parquet(str(folder / table / "0.parquet"))
    queries = engine.execute(f"FROM {suite}_queries()").fetchall()
    (folder / "queries.json").write_text(json.dumps({f"q{n:02}": sql for n, sql in queries}))


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
