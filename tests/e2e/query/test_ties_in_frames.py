"""In every kind of frame, an aggregate takes the first of the rows that tie."""

import random

import pyarrow as pa
import pytest

from support.sql import ask, publish_rows

ROWS = 2200
KEYS = random.Random(1).choices([None, 0, 1, 2, 3], k=ROWS)
FRAMES = {
    "3 PRECEDING AND CURRENT ROW": lambda i: range(i - 3, i + 1),
    "300 PRECEDING AND 20 FOLLOWING": lambda i: range(i - 300, i + 21),
    "UNBOUNDED PRECEDING AND CURRENT ROW": lambda i: range(i + 1),
    "2 FOLLOWING AND UNBOUNDED FOLLOWING": lambda i: range(i + 2, ROWS),
    "UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING": lambda i: range(ROWS),
    "20 PRECEDING AND 20 FOLLOWING EXCLUDE CURRENT ROW": lambda i: [
        j for j in range(i - 20, i + 21) if j != i
    ],
}


def mode(rows):
    keys = [KEYS[i] for i in rows]
    return max(dict.fromkeys(keys), key=keys.count, default=None)


CALLS = {
    "mode(k) OVER w": mode,
    "(mode('a long text, number ' || k) OVER w)[-1]::INT": mode,
    "(mode([k]) FILTER (k >= 0) OVER w)[1]": mode,
    "mode(k) FILTER (id % 3 > 0) OVER w": lambda rows: mode(i for i in rows if i % 3),
    "arg_max(id, k) OVER w": lambda rows: max(rows, key=KEYS.__getitem__),
    "arg_min(id, k::VARCHAR) OVER w": lambda rows: min(rows, key=KEYS.__getitem__),
    "arg_max(id, k, 3) OVER w": lambda rows: sorted(rows, key=KEYS.__getitem__, reverse=True)[:3],
    "min_by(id, k, 2) OVER w": lambda rows: sorted(rows, key=KEYS.__getitem__)[:2],
    "min_by(id, k, 2 ORDER BY -id) OVER w": lambda rows: sorted(rows[::-1], key=KEYS.__getitem__)[
        :2
    ],
}


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    rows = pa.table({"id": range(ROWS), "k": KEYS})
    publish_rows(shared_cluster, tmp_path_factory.mktemp("ties"), "framed", rows)
    return shared_cluster.host


@pytest.mark.parametrize("order", ["ORDER BY id // 4", ""])
@pytest.mark.parametrize("frame", FRAMES)
def test_a_frame_gives_the_first_of_its_ties(host, frame, order):
    sql = f"SELECT {', '.join(CALLS)} FROM framed WINDOW w AS ({order} ROWS BETWEEN {frame})"
    frames = [
        [j for j in FRAMES[frame](i) if 0 <= j < ROWS and KEYS[j] is not None] for i in range(ROWS)
    ]
    wrong = [
        call
        for (call, right), got in zip(CALLS.items(), ask(host, sql).columns, strict=True)
        if got.to_pylist() != [right(rows) if rows else None for rows in frames]
    ]
    assert wrong == []
