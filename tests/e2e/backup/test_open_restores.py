"""What a restore still gets wrong."""

import pytest

from support.backup_index import edit_tags
from support.publishing import values, write
from support.tiers import lose_tier


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an old backup has no receipts")
def test_a_new_command_is_no_retry_after_restoring_a_backup_without_states(cluster, tmp_path):
    vault = tmp_path / "vault"
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in range(2)]
    for file in files:
        cluster.publish("t", file, "--replace-all")
    cluster.run("backup", vault)
    edit_tags(vault, lambda line: line.pop("states"))
    lose_tier(cluster)
    cluster.run("restore", vault)
    cluster.run(
        "publish", "t", files[0], "--replace-all", "--state-dir", tmp_path / "new", check=False
    )
    assert values(cluster, "t") == [0]
