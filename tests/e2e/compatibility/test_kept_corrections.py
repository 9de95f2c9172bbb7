"""Tables that 0.5.0 corrected, marked, rewrote and exported have the same rows in the same order."""

import json

import pyarrow.parquet as pq
import pytest

from support.kept.corrections import QUERY
from support.kept.faults import cluster_of, unpack


@pytest.fixture
def kept(tmp_path):
    with cluster_of(unpack("0.5.0-corrections", tmp_path)) as cluster:
        yield cluster


def test_every_version_has_its_rows_in_their_order(kept, tmp_path):
    versions = json.loads((tmp_path / "lake/rows.json").read_text())
    assert len(versions) == 22
    for number, (token, rows) in enumerate(versions.items()):
        table = token.split("@")[0]
        assert kept.host.rows(QUERY.format(table), at=token) == rows
        folder = tmp_path / f"export-{number}"
        kept.run("export", table, folder, "--at", token)
        exported = [pq.read_table(path).to_pylist() for path in sorted(folder.iterdir())]
        assert [[row["id"], row["price"]] for file in exported for row in file] == [
            row[:2] for row in rows
        ]
