"""What the tier keeps in order to know retries: it outlasts faults, and grows with no plain job."""

import contextlib
import json

from harness.commits import Committer
from harness.tier import OriginConnection, tls_context
from support.interruptions import advised_flags, repeated
from support.publishing import listing, lose_token, refusal, values, write
from support.tiers import lose_tier, replace_catalog, wait_for_head


def state_of(cluster, table):
    context = tls_context(cluster.publisher_config)
    with contextlib.closing(OriginConnection(cluster.origin, context)) as link:
        reply = link.post("/v1/heads", tables=[{"table": table}], with_state=True)
    return json.loads(reply["tables"][0]["state"])


def test_only_an_interrupted_append_stays_listed_past_its_version(shared_cluster, append, tmp_path):
    cluster, job = shared_cluster, ("publish", "grown", write(tmp_path / "a.parquet", x=[1]))
    lose_token(cluster, *job)
    append(cluster, "grown", 2)
    assert state_of(cluster, "grown")["retention"]["unseen"] == [1]
    cluster.run("expire", "grown", "--older-than=0", "--keep-last=1")
    append(cluster, "grown", 3)
    assert state_of(cluster, "grown")["retention"]["unseen"] == [1]
    assert repeated(cluster, *job).startswith("grown@1-")
    state = state_of(cluster, "grown")
    assert state["retention"]["unseen"] == [] and "receipts" not in state


def test_a_search_does_not_read_a_long_run_of_named_commits_again(shared_cluster, append):
    committer = Committer(shared_cluster)
    for _ in range(70):
        committer.commit("fed")
    append(shared_cluster, "fed", 1, "--id=named", "--allow-column-changes")
    assert state_of(shared_cluster, "fed")["retention"]["seen_through"] == 65


def test_runs_without_an_id_share_one_receipt(shared_cluster, append, tmp_path):
    cluster = shared_cluster
    for hour in range(3):
        append(cluster, "hourly", hour)
        cluster.run("publish", "hourly", "--delete-where=x < 0", "--stage", tmp_path / "list")
        cluster.run("commit", tmp_path / "list")
        cluster.run("drop", "hourly")
    assert len(state_of(cluster, "hourly")["receipts"]) == 2  # For the lists, and for the drop.
    assert not any("~" in tag["name"] for tag in listing(cluster, "tags"))


def test_receipts_outlast_the_catalog_and_come_back_from_a_backup(make_cluster, append, tmp_path):
    cluster = make_cluster(origins=3)
    quiet = ("publish", "t", "--delete-where=x < 0", "--id=quiet")
    dropped = append(cluster, "t", 1)
    cluster.run("drop", "t", "--id=clear")
    append(cluster, "t", 2)
    lose_token(cluster, "drop", "t")
    token = append(cluster, "t", 3)
    cluster.run(*quiet)
    latest = append(cluster, "t", -4)
    cluster.run("backup", tmp_path / "backup")

    def assert_known():
        assert repeated(cluster, *quiet) == token
        assert repeated(cluster, "drop", "t", "--id=clear") == dropped
        assert "choose another --id" in refusal(
            cluster, "publish", "t", "--sort-by=x", "--id=quiet"
        )
        advised_flags(cluster, "drop", "t")
        assert set(values(cluster, "t")) == {-4, 3}

    replace_catalog(cluster)
    wait_for_head(cluster, latest)
    assert_known()
    lose_tier(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert_known()
