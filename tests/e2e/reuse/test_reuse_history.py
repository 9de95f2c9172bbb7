"""Whatever a host has answered before, a query gives what a host that keeps nothing gives.

The queries share a few aggregates and top-Ns, and differ in what stands above those.
"""

import random

import pyarrow as pa
import pytest

from support.reuse import SYMBOLS, hour_of_ticks, reusing_and_afresh, save
from support.sql import ask, rows_of

# Each has the columns sym, part and n, and no two rows with the same sym and part.
SHARED = [
    "SELECT sym, size % 3 AS part, sum(size) AS n FROM ticks GROUP BY ALL",
    "SELECT sym, name AS part, sum(size) AS n FROM ticks JOIN venues USING (venue) GROUP BY ALL",
    "SELECT sym, name AS part, count(*) AS n FROM ticks LEFT JOIN venues USING (venue) GROUP BY ALL",
    "SELECT sym, venue AS part, max(size) AS n FROM ticks SEMI JOIN venues USING (venue) GROUP BY ALL",
    "SELECT sym, ts AS part, size AS n FROM ticks ORDER BY price DESC, ts LIMIT 40",
    "SELECT sym, ts AS part, size AS n FROM ticks JOIN venues USING (venue) ORDER BY price * size, ts LIMIT 40",
]
ABOVE = [
    "SELECT DISTINCT ON (sym) * FROM ({rows}) ORDER BY sym, n DESC, part",
    "SELECT DISTINCT ON (part, sym) * FROM ({rows})",
    "SELECT DISTINCT * FROM ({rows})",
    "FROM ({rows}) QUALIFY row_number() OVER (PARTITION BY sym ORDER BY n, part) = 1",
    "SELECT sym, min(part) AS part, sum(n) AS n FROM ({rows}) GROUP BY sym",
    "FROM ({rows}) ORDER BY n, sym, part LIMIT 9",
    "FROM ({rows}) WHERE n % 2 = 0",
]
FILTERS = [
    "FROM ({rows}) WHERE sym IN ({symbols}) AND n > 0",
    "FROM ({rows}) WHERE sym IN ({symbols})",
    "FROM ({rows}) WHERE sym NOT IN ({symbols})",
    "FROM ({rows}) WHERE sym IN (SELECT unnest([{symbols}]))",
    "FROM ({rows}) SEMI JOIN (SELECT unnest([{symbols}]) AS sym) USING (sym)",
    "FROM ({rows}) JOIN watched USING (sym)",
    "FROM ({rows}) WHERE sym > 'C'",
]


def draw_query(draw, shared):
    sql = shared
    for forms in (ABOVE, FILTERS):
        if draw.random() < 0.8:
            symbols = ", ".join(map(repr, draw.sample(SYMBOLS[:-1], draw.choice([2, 5, 5]))))
            sql = draw.choice(forms).format(rows=sql, symbols=symbols)
    return f"FROM ({sql}) ORDER BY ALL"


@pytest.mark.parametrize("seed", range(2))
def test_no_query_changes_a_later_answer(make_cluster, tmp_path, seed):
    cluster, reusing, afresh = reusing_and_afresh(make_cluster)
    venues = pa.table({"venue": [0, 2, 3], "name": ["x", "y", "z"]})
    cluster.publish("venues", save(tmp_path / "venues.parquet", venues))
    cluster.publish("watched", save(tmp_path / "watched.parquet", pa.table({"sym": ["A", "E"]})))
    draw = random.Random(seed)
    # Only the first query to meet new rows leaves their partials, so rows come often.
    for hour in range(8):
        ticks = hour_of_ticks(hour, seed)
        ticks = ticks.append_column("venue", pa.array(ticks["size"].to_numpy() % 4))
        cluster.publish("ticks", save(tmp_path / f"{hour}.parquet", ticks))
        for shared in SHARED:
            for sql in (draw_query(draw, shared), draw_query(draw, shared)):
                assert rows_of(ask(reusing, sql)) == rows_of(ask(afresh, sql)), sql
