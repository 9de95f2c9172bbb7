"""Delta logs that only some writers make."""

from support.delta_log import Log, Thinning, field
from support.publishing import values


def test_only_the_newest_add_of_a_file_counts(shared_cluster, tmp_path):
    log = Log(tmp_path, field("x"), features=["deletionVectors"])
    log.commit(log.add("a.parquet", {"x": range(10)}))
    Thinning(log).set("a.parquet", [1])
    shared_cluster.run("sync", "added_twice", tmp_path)
    Thinning(log).set("a.parquet", [])  # Its `remove` lacks the vector, and so removes nothing.
    shared_cluster.run("sync", "added_twice", tmp_path)
    assert values(shared_cluster, "added_twice") == list(range(10))


def test_a_user_defined_type_is_read_as_it_is_stored(shared_cluster, tmp_path):
    stored = {"type": "struct", "fields": [field("size")]}
    log = Log(tmp_path, field("x", {"type": "udt", "class": "example.Vector", "sqlType": stored}))
    log.commit(log.add("a.parquet", {"x": [{"size": 3}]}))
    shared_cluster.run("sync", "vectors", tmp_path)
    assert values(shared_cluster, "vectors", "x.size") == [3]
