"""A backup that exits 0 can be restored, whatever was dropped, tagged, expired or lost since."""

import hashlib

import pytest

from harness.program import run
from harness.tier import blob_paths
from support.joint_commits import EXPIRE_ALL, commit_together
from support.publishing import heads, listing, refusal, values, write
from support.tiers import lose_tier


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "backup"


def lose_blobs(cluster, pattern):
    cluster.origin.stop()
    for path in blob_paths(cluster.origin, pattern):
        path.unlink()
    cluster.origin.start()


def tags(cluster):
    return {tag["name"]: list(tag["versions"].values()) for tag in listing(cluster, "tags")}


@pytest.mark.parametrize("named", [[], ["a"]])
@pytest.mark.parametrize("how", ["for good", "damaged"])
def test_a_partner_that_was_dropped_holds_up_no_restore(cluster, folder, tmp_path, how, named):
    commit_together(cluster, tmp_path, 1)
    cluster.run("backup", folder)
    commit_together(cluster, tmp_path, 2)
    if how == "damaged":
        cluster.origin.stop()
        for path in cluster.origin.data.glob("blobs/b/*.file"):
            path.unlink()
        cluster.origin.start()
    cluster.run("drop", "b", "--grace=0" if how == "for good" else "--grace=1h")
    cluster.run("backup", folder, *named)
    lose_tier(cluster)
    assert "leaving out b" in cluster.run("restore", folder).stderr
    assert values(cluster, "a") == [1, 2] and "b" not in heads(cluster)
    cluster.run("restore", folder, "b")
    assert values(cluster, "b") == [1]


def only_for(cluster, table):
    """The options for a certificate that has no other table."""
    bundle, authority = cluster.directory / f"only-{table}", cluster.directory / "authority"
    grant = ("--role=publisher", f"--publish={table}")
    run("cert", "issue", bundle.name, *grant, "--authority", authority, "--out", bundle)
    return "--cert", bundle / "cert.pem", "--key", bundle / "key.pem"


@pytest.mark.parametrize("named", [[], ["a"]])
def test_a_certificate_for_one_table_leaves_no_partner_behind(cluster, folder, tmp_path, named):
    commit_together(cluster, tmp_path, 1)
    cluster.run("backup", folder)
    commit_together(cluster, tmp_path, 2)
    limited = only_for(cluster, "a")
    done = cluster.run("backup", folder, *named, *limited, check=False)
    assert done.returncode != 0 and "half of the commit" in done.stderr
    cluster.run("backup", tmp_path / "own", *named, *limited)
    lose_tier(cluster)
    cluster.run("restore", folder)
    assert values(cluster, "a") == values(cluster, "b") == [1]


def test_it_keeps_the_partners_that_the_folder_knew(cluster, append, folder, tmp_path):
    commit_together(cluster, tmp_path, 1)
    cluster.run("backup", folder)
    commit_together(cluster, tmp_path, 2)
    cluster.run("backup", folder, "a")
    append(cluster, "a", 3)
    assert "back up b too" in cluster.run("backup", folder, *only_for(cluster, "a")).stderr
    cluster.run("backup", folder, *only_for(cluster, "b"))
    lose_tier(cluster)
    cluster.run("restore", folder)
    assert (values(cluster, "a"), values(cluster, "b")) == ([1, 2, 3], [1, 2])


def test_a_partner_whose_drop_was_undone_counts_again(cluster, folder, tmp_path):
    commit_together(cluster, tmp_path, 1)
    cluster.run("backup", folder)
    commit_together(cluster, tmp_path, 2)
    cluster.run("drop", "b")
    cluster.run("backup", folder, "a")
    cluster.run("drop", "b", "--undo")
    cluster.run("backup", folder)
    commit_together(cluster, tmp_path, 3)
    assert "back up b too" in cluster.run("backup", folder, "a").stderr
    cluster.run("backup", folder, "b")
    lose_tier(cluster)
    cluster.run("restore", folder)
    assert values(cluster, "a") == values(cluster, "b") == [1, 2, 3]


@pytest.mark.parametrize("successor", ["stays", "--grace=1h", "--grace=0"])
def test_a_dropped_table_is_copied_though_its_name_is_used_again(
    cluster, append, folder, successor
):
    append(cluster, "t", 1)
    cluster.run("backup", folder)
    append(cluster, "t", 2)
    cluster.run("tag", "audited", "t")
    last = append(cluster, "t", 3)
    cluster.run("drop", "t", "--force")
    append(cluster, "t", 4)
    if successor != "stays":
        cluster.run("drop", "t", successor, "--force")
    for _ in range(2):
        cluster.run("backup", folder, "--prune")
    lose_tier(cluster)
    cluster.run("restore", folder)
    assert values(cluster, "t", at=last) == [1, 2, 3]
    assert values(cluster, "t", at="audited") == [1, 2]
    assert values(cluster, "t") == ([1, 2, 3] if successor == "--grace=0" else [4])


@pytest.mark.parametrize("name", ["free", "used again"])
def test_a_dropped_table_has_the_marks_that_it_was_dropped_with(cluster, append, folder, name):
    released, kept, _ = (append(cluster, "t", value) for value in (1, 2, 3))
    cluster.run("keep", "t", 1)
    cluster.run("backup", folder)
    cluster.run("keep", "t", 1, "--release")
    cluster.run("keep", "t", 2)
    cluster.run("drop", "t", "--force")
    if name == "used again":
        append(cluster, "t", 4)
    cluster.run("backup", folder)
    lose_tier(cluster)
    cluster.run("restore", folder)
    cluster.run("expire", "t", *EXPIRE_ALL)
    assert values(cluster, "t", at=kept) == [1, 2]
    assert cluster.host.query("FROM t", at=released)["reason"] == "version_expired"


def test_a_table_that_was_dropped_before_its_first_backup_comes_back_by_name(
    cluster, append, folder
):
    kept = append(cluster, "t", 1)
    append(cluster, "u", 2)
    cluster.run("tag", "eod", "u")
    cluster.run("drop", "u", "--force")
    assert cluster.run("backup", folder).stdout.split() == [kept]
    lose_tier(cluster)
    assert "leaving out u" in cluster.run("restore", folder).stderr
    assert heads(cluster) == {"t": kept}
    cluster.run("restore", folder, "u")
    assert values(cluster, "u") == values(cluster, "u", at="eod") == [2]


def test_a_damaged_table_whose_name_is_used_again_stops_no_backup(cluster, append, folder):
    append(cluster, "t", 1)
    lose_blobs(cluster, "*.file")
    cluster.run("drop", "t")
    append(cluster, "t", 2)
    assert "can't be copied" in cluster.run("backup", folder).stderr
    lose_tier(cluster)
    cluster.run("restore", folder)
    assert values(cluster, "t") == [2]


@pytest.mark.parametrize("removed", [False, True])
def test_a_tag_of_the_same_name_does_not_block_a_restore(cluster, append, folder, removed):
    old = append(cluster, "old", 1)
    cluster.run("tag", "eod", "old")
    append(cluster, "old", 2, "--replace-all")
    cluster.run("backup", folder)
    lose_tier(cluster)
    new = append(cluster, "new", 1)
    cluster.run("tag", "eod", "new")
    if removed:
        cluster.run("tag", "eod", "--remove")
    for _ in range(2):
        assert "eod.restored" in cluster.run("restore", folder).stderr
        assert tags(cluster) == {"eod.restored": [old]} | ({} if removed else {"eod": [new]})
    cluster.run("expire", "old", *EXPIRE_ALL)
    assert values(cluster, "old", at="eod.restored") == [1]


@pytest.mark.parametrize("later", [False, True])
def test_lost_files_are_put_back_though_versions_have_expired(cluster, append, folder, later):
    for table in ("gone", "t", "t", "u"):
        append(cluster, table, len(heads(cluster)))
    cluster.run("backup", folder)
    if later:
        cluster.publish("t", "--rename-column=x=X")
    cluster.run("expire", "t", *EXPIRE_ALL)
    cluster.run("drop", "gone")
    lose_blobs(cluster, "*.file")
    assert "put back 2 files" in refusal(cluster, "restore", folder)
    assert (values(cluster, "t"), values(cluster, "u")) == ([1, 2], [2])


def test_a_restore_does_not_pass_over_a_later_version_that_is_lost(
    cluster, append, folder, tmp_path
):
    append(cluster, "t", 1)
    cluster.run("backup", folder)
    append(cluster, "t", 2)
    lose_blobs(cluster, "*.page")
    done = cluster.run("restore", folder, check=False)
    assert done.returncode == 1 and "export t --at 1, drop it" in done.stderr
    cluster.run("export", "t", tmp_path / "out", "--at=1")
    cluster.run("drop", "t")
    cluster.publish("t", tmp_path / "out")
    assert values(cluster, "t") == [1]


@pytest.mark.release_only
def test_an_index_of_over_a_gibibyte_can_be_read(cluster, append, folder):
    first = append(cluster, "t", 1)
    cluster.run("backup", folder)
    index = folder / "backup.index"
    body = index.read_bytes().split(b"\n", 1)[1]
    # Blanks in its last line stand for the millions of versions that would make it so long.
    pieces = [body[:-1], *[b" " * 2**20] * 1025, b"\n"]
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    with index.open("wb") as out:
        out.writelines([f"lacuna-backup-1 {digest.hexdigest()}\n".encode(), *pieces])
    lose_tier(cluster)
    assert cluster.run("restore", folder).stdout.split() == [first]
    append(cluster, "t", 2)
    cluster.run("backup", folder)
    assert index.stat().st_size < 2**20


def test_a_removed_tag_keeps_no_table_out(cluster, append, folder):
    for table in "tu":
        append(cluster, table, 1)
    cluster.run("tag", "eod", "t")
    cluster.run("backup", folder)
    lose_tier(cluster)
    cluster.run("restore", folder, "t")
    cluster.run("tag", "eod", "--remove")
    assert "stays so" in cluster.run("restore", folder).stderr
    assert values(cluster, "u") == [1] and tags(cluster) == {}


def test_a_name_that_a_restore_left_free_stops_no_backup(cluster, append, folder):
    for table in ("t", "scratch"):
        append(cluster, table, 1)
    cluster.run("drop", "scratch")
    for value in (2, 3):
        cluster.run("backup", folder)
        lose_tier(cluster)
        cluster.run("restore", folder)
        append(cluster, "scratch", value)
    assert values(cluster, "scratch") == [2, 3]


def test_a_left_out_table_keeps_its_tags_once_its_name_is_used_again(cluster, tmp_path):
    folder = tmp_path / "backup"
    cluster.publish("other", write(tmp_path / "0.parquet", x=[0]))
    cluster.publish("t", write(tmp_path / "1.parquet", x=[1]))
    cluster.run("tag", "audit", "t")
    cluster.run("drop", "t", "--force")
    cluster.run("backup", folder)
    lose_tier(cluster)
    cluster.run("restore", folder)  # It leaves t out.
    cluster.publish("t", write(tmp_path / "2.parquet", x=[2]))
    cluster.run("backup", folder, "other")
    lose_tier(cluster)
    cluster.run("restore", folder, "t")
    assert "audit" in cluster.run("tags").stdout
    assert values(cluster, "t", at="audit") == [1]


def test_a_left_out_table_gets_its_tag_though_the_name_of_its_other_table_is_used_again(
    cluster, append, folder
):
    for table in ("other", "t", "u"):
        append(cluster, table, 1)
    cluster.run("tag", "audit", "t", "u")
    for table in "tu":
        cluster.run("drop", table, "--force")
    cluster.run("backup", folder)
    lose_tier(cluster)
    cluster.run("restore", folder)
    append(cluster, "t", 2)
    cluster.run("restore", folder, "u")
    assert tags(cluster) == {"audit": [heads(cluster)["u"]]}


@pytest.mark.parametrize("removed", [False, True])
def test_a_backup_keeps_its_tag_apart_from_a_later_one_of_that_name(
    cluster, append, folder, removed
):
    append(cluster, "a", 1)
    earlier = append(cluster, "t", 1)
    cluster.run("tag", "eod", "t")
    cluster.run("backup", folder)
    lose_tier(cluster)
    cluster.run("restore", folder, "a")
    later = append(cluster, "a", 2)
    cluster.run("tag", "eod", "a")
    if removed:
        cluster.run("tag", "eod", "--remove")
    assert "eod.restored" in cluster.run("backup", folder, "a").stderr
    cluster.run("backup", folder, "a")
    lose_tier(cluster)
    cluster.run("restore", folder)
    assert tags(cluster) == {"eod.restored": [earlier]} | ({} if removed else {"eod": [later]})


def test_a_commit_with_a_namesake_is_not_restored_beside_the_earlier_table(
    cluster, folder, tmp_path
):
    commit_together(cluster, tmp_path, 1)
    cluster.run("backup", folder)
    lose_tier(cluster)
    cluster.run("restore", folder, "a")
    commit_together(cluster, tmp_path, 2)
    noted = cluster.run("backup", folder, "a").stderr
    for _ in range(2):  # The second backup is of a tier that has no b.
        lose_tier(cluster)
        assert "earlier table of that name" in refusal(cluster, "restore", folder)
        assert not heads(cluster)
        cluster.run("restore", folder, "a")
        assert values(cluster, "a") == [1, 2]
        cluster.run("backup", folder, "a")
    assert "another b" in noted


def test_a_namesake_that_shares_no_commit_holds_up_no_restore(cluster, folder, tmp_path):
    commit_together(cluster, tmp_path, 1)
    cluster.run("backup", folder)
    lose_tier(cluster)
    cluster.run("restore", folder, "a")
    cluster.publish("b", write(tmp_path / "other.parquet", x=[7]))
    cluster.run("backup", folder, "a")
    lose_tier(cluster)
    cluster.run("restore", folder)
    assert values(cluster, "a") == values(cluster, "b") == [1]


def test_a_file_whose_footer_has_rotted_since_it_was_served_is_put_back(cluster, append, folder):
    for value in (1, 2):
        append(cluster, "t", value)
    cluster.run("backup", folder)
    with blob_paths(cluster.origin, "*.file")[0].open("r+b") as stored:
        stored.seek(-40, 2)
        byte = stored.read(1)[0]
        stored.seek(-40, 2)
        stored.write(bytes([byte ^ 1]))
    cluster.run("restore", folder)
    cluster.origin.restart()
    assert cluster.host.query("FROM t").get("rows") == [[1], [2]]
