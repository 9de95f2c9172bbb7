"""A table with marked rows answers as one that never had them, wherever a query takes a shortcut."""

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import lacuna
from harness.postgres import postgres_for
from support.publishing import listing, write
from support.sql import ask, plain_duckdb, publish_rows, rows_of

FILES, FILE_ROWS, GROUP_ROWS = 3, 102_000, 17_000
# The ends of the table and of every column, a whole row group, a symbol, whole vectors and the
# ends of some, and single rows.
DELETIONS = [
    "id < 3 OR id >= 305990 OR price > 99.9 OR price < 0.1 OR size IN (1, 999) OR code = 'bad'",
    "id // 17000 = 7 OR sym = 'rare' OR id BETWEEN 20000 AND 27000 OR id % 17000 IN (2047, 2048)",
    "hash(id) % 101 = 0 OR price IS NULL",
]
NEAR = "a.sym = b.sym AND b.ts BETWEEN a.ts - INTERVAL 9 SECOND AND a.ts"
QUERIES = {
    "counts": [
        "SELECT count(*) FROM {t}",
        "SELECT count(*), count(price), count(DISTINCT sym) FROM {t}",
        "SELECT count(*) FROM {t} WHERE id >= 0",
        "SELECT count(*) FROM {t} WHERE id BETWEEN 17000 AND 140000",
        "SELECT count(*) FROM {t} WHERE id // 17000 = 7",
        "SELECT count(*) FROM {t} GROUP BY _file ORDER BY 1",
        "SELECT sum(1) FROM {t}",
        "SELECT EXISTS (FROM {t} WHERE sym = 'rare'), EXISTS (FROM {t} WHERE id = 0)",
    ],
    "filters": [
        "FROM {t} WHERE id IN (0, 5, 2047, 2049, 120000, 305999)",
        "SELECT id FROM {t} WHERE sym = 'rare' OR price IS NULL OR size > 997",
        "SELECT sum(id) FROM {t} WHERE sym = 'A' AND size < 500",
        "SELECT sum(id) FROM {t} WHERE code::INT > 5",
        "SELECT sum(code::INT), sum(tags[1]) FROM {t}",
    ],
    "extremes": [
        "SELECT min(id), max(id), count(*) FROM {t}",
        "SELECT min(size), max(size), min(price), max(price), max(sym), max(ts) FROM {t}",
        "SELECT first(id ORDER BY ts), last(id ORDER BY ts), arg_max(id, price) FROM {t}",
        "SELECT max(id) FROM {t} WHERE id < 136000",
        "SELECT id FROM {t} WHERE ts = (SELECT max(ts) FROM {t})",
    ],
    "limits": [
        *(f"FROM {{t}} LIMIT 5 OFFSET {n}" for n in (0, 2040, 16_700, 17_000, 110_000, 270_000)),
        "SELECT count(*), sum(id) FROM (FROM {t} LIMIT 17000)",
        "SELECT id FROM {t} WHERE id >= 119000 LIMIT 3",
        "SELECT id FROM {t} WHERE size = 7 LIMIT 40",
        "FROM {t} ORDER BY ts DESC LIMIT 4",
        "SELECT id FROM {t} ORDER BY price DESC LIMIT 9",
        "SELECT id FROM {t} ORDER BY size LIMIT 9 OFFSET 2",
        "SELECT sum(id) FROM (FROM {t} ORDER BY id LIMIT 17000)",
        "SELECT DISTINCT ON (sym) id FROM {t} ORDER BY sym, ts DESC",
    ],
    "partials": [
        "SELECT sym, count(*), sum(size), max(price) FROM {t} GROUP BY 1 ORDER BY 1",
        "SELECT date_trunc('hour', ts), first(id ORDER BY ts), sum(size) FROM {t} GROUP BY 1 ORDER BY 1",
    ],
    "joins": [
        "SELECT b.id FROM (SELECT to_timestamp(n)::TIMESTAMP ts, s sym FROM"
        " unnest([1, 21000, 130000, 400000]) x(n), unnest(['A', 'B', 'rare']) y(s)) a"
        " ASOF LEFT JOIN {t} b USING (sym, ts) ORDER BY a.ts, a.sym",
        "SELECT sum(b.id), count(*) FROM {t} a ASOF JOIN {t} b ON a.sym = b.sym AND a.ts > b.ts",
        f"SELECT sum(b.id), count(*) FROM {{t}} a JOIN {{t}} b ON {NEAR}",
        "SELECT id FROM {t} JOIN range(0, 306000, 1000) r(id) USING (id) ORDER BY 1",
    ],
    "order": [
        "SELECT id FROM {t}",
        "SELECT id FROM {t} ORDER BY sym",
        "SELECT id FROM {t} ORDER BY ts::DATE DESC, size",
        "SELECT sum(n * id) FROM (SELECT id, row_number() OVER () n FROM {t})",
        "SELECT sum(d * id) FROM (SELECT id, lag(id) OVER (PARTITION BY sym ORDER BY ts) d FROM {t})",
        "SELECT id FROM {t} QUALIFY row_number() OVER (PARTITION BY sym ORDER BY size) = 1 ORDER BY 1",
    ],
}


def ticks(file):
    draw, ids = np.random.default_rng(file), file * FILE_ROWS + np.arange(FILE_ROWS)
    return pa.table(
        {
            "id": ids,
            "ts": pa.array(ids * 10**6, pa.timestamp("us")),
            "sym": draw.choice(["A", "B", "C", "rare"], FILE_ROWS, p=[0.5, 0.3, 0.199, 0.001]),
            "price": pa.array(draw.random(FILE_ROWS) * 100, mask=ids % 5000 == 9),
            "size": draw.integers(1, 1000, FILE_ROWS),
            "code": np.where(ids % 9000 == 5, "bad", (ids % 10).astype(str)),
            "tags": pa.ListArray.from_arrays(np.arange(FILE_ROWS + 1), ids),
        }
    )


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    """It has answered every query before the last deletion, so it has partials and answers."""
    folder, plain = tmp_path_factory.mktemp("marked"), plain_duckdb()
    stays = " AND ".join(f"({one}) IS NOT TRUE" for one in DELETIONS)
    for rows in map(ticks, range(FILES)):
        left = plain.from_arrow(rows).filter(stays).fetch_arrow_table()
        publish_rows(shared_cluster, folder, "marked", rows, row_group_size=GROUP_ROWS)
        publish_rows(shared_cluster, folder, "unmarked", left, row_group_size=GROUP_ROWS)
    ids = [file["id"] for file in listing(shared_cluster, "files", "marked")["files"]]
    for deletion in DELETIONS:
        for kind in ("counts", "extremes", "limits", "partials"):
            for sql in QUERIES[kind]:
                ask(shared_cluster.host, sql.format(t="marked"))
        shared_cluster.publish("marked", "--delete-where", deletion, "--mark")
    assert ids == [file["id"] for file in listing(shared_cluster, "files", "marked")["files"]]
    return shared_cluster.host


def test_every_shortcut_leaves_marked_rows_out(host):
    for kind, queries in QUERIES.items():
        for sql in queries:
            marked, unmarked = (ask(host, sql.format(t=t)) for t in ("marked", "unmarked"))
            assert marked.columns == unmarked.columns, (kind, sql)

    ids = ask(host, "SELECT id FROM unmarked")["id"]
    client = lacuna.connect(host.config)
    dataset = client.dataset("marked")
    assert dataset.count_rows() == len(ids) and dataset.head(5)["id"] == ids[:5]
    parts = client.snapshot("marked").split("marked", 3, by="ts", columns=["id"])
    assert pa.concat_tables(part.sql().to_arrow() for part in parts)["id"] == ids
    assert {one["table"]: one["rows"] for one in listing(host, "tables")}["marked"] == len(ids)
    with postgres_for(host) as port, psycopg.connect(port.address, autocommit=True) as db:
        found = db.execute("SELECT count(*), max(id) FROM marked").fetchall()
        assert found == [(len(ids), pc.max(ids).as_py())]


def test_marks_are_pinned_and_answered_offline_and_cost_no_chunk(cluster, tmp_path):
    host, sql = cluster.host, "SELECT count(*), sum(x), max(x) FROM t"
    cluster.publish("t", write(tmp_path / "a.parquet", x=range(100)))
    assert host.rows(sql) == [[100, 4950, 99]]
    fetched = host.chunk_bytes_fetched()
    token = cluster.publish("t", "--delete-where=x IN (50, 99)", "--mark")
    changes = "FROM changes_since('t', 1)"
    for query in (sql, changes):
        host.run("fetch", query, "--pin=kept")
    assert host.chunk_bytes_fetched() == fetched
    host.run("evict", "--all")
    cluster.origin.kill()
    host.restart()
    for name in ("kept", token):
        assert host.rows(sql, at=name) == [[98, 4801, 98]]
    assert rows_of(ask(host, changes, at=["kept"])) == [[50, "delete"], [99, "delete"]]
