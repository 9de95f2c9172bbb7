"""Known faults of exports, and of what earlier releases stored. Each test asks for what is right."""

import pytest

from support.kept.faults import cluster_of, unpack


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0's export names no originals")
def test_check_finds_originals_beside_their_sorted_exports(tmp_path):
    with cluster_of(unpack("4b03eac-values", tmp_path)) as cluster:
        assert "doubled_rows" in cluster.run("check", "sorted", check=False).stdout
