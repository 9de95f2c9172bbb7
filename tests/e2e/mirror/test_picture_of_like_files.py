"""The picture of a table reads one excerpt for all files that are alike."""

import pyarrow as pa
import pyarrow.parquet as pq

from harness.host_client import HostConnection

FILES = 100


def publish_files(cluster, folder, first, *flags):
    folder.mkdir()
    for index in range(first, first + FILES):
        pq.write_table(pa.table({"a": [index], "b": [-index]}), folder / f"{index}.parquet")
    cluster.publish("t", folder, *flags)


def test_files_of_one_layout_supply_other_columns_after_a_rename(cluster, tmp_path):
    publish_files(cluster, tmp_path / "early", 0)
    cluster.publish("t", "--rename-column=b=old")
    publish_files(cluster, tmp_path / "late", FILES, "--add-column=b")
    cluster.host.rows("SELECT sum(a), sum(b), sum(old) FROM t")
    picture = HostConnection(cluster.host.socket).call("/v1/picture", {"table": "t"})
    held = {column["name"]: column["row_groups_held"] for column in picture["columns"]}
    assert held == {"a": 2 * FILES, "old": FILES, "b": FILES}
