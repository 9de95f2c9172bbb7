"""Where chunks are tiny, their footers and records take most of a wave's room on the disk."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

BUDGET = 4_000_000
WAVES_A_BUDGET = 12
FILES = 60
GROUPS = 100
COLUMNS = "abcdef"
ROWS = 8


def test_a_wave_fits_the_budget_with_its_footers(make_cluster, tmp_path):
    values = np.arange(FILES * GROUPS * ROWS).reshape(FILES, -1)
    paths = [tmp_path / f"{number}.parquet" for number in range(FILES)]
    for path, column in zip(paths, values, strict=True):
        pq.write_table(pa.table(dict.fromkeys(COLUMNS, column)), path, row_group_size=ROWS)
    footer_bytes_a_chunk = pq.read_metadata(paths[0]).serialized_size / (GROUPS * len(COLUMNS))
    cluster = make_cluster(disk_budget=BUDGET, threads=2)
    cluster.publish("t", *paths, "--keep-encoding")

    reply = cluster.host.query(f"SELECT sum({' + '.join(COLUMNS)}) FROM t")

    assert int(reply["rows"][0][0]) == len(COLUMNS) * int(values.sum()), reply
    rooms = [
        fill["bytes_needed"] + fill["chunks_needed"] * footer_bytes_a_chunk
        for fill in reply["stats"]["fills"]
    ]
    assert len(rooms) > 1
    assert max(rooms) <= BUDGET / WAVES_A_BUDGET
