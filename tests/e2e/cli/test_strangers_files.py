"""A node deletes and overwrites only what it made."""

import pytest

from harness.program import run
from support.publishing import values


def plant(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("mine")
    return path


STRANGERS = {
    "origin": ["uploads/a.parquet", "uploads/1", "merging/2027/a", "ledger.db", "pulse"],
    "host": ["spill/a.parquet", "spill/2027/a", "spill", "backlog", "origins", "presence.db"],
}


@pytest.mark.parametrize("role", STRANGERS)
def test_a_node_does_not_move_into_a_folder_where_its_names_are_taken(cluster, append, role):
    node = getattr(cluster, role)
    for name in STRANGERS[role]:
        node.destroy()
        mine = plant(node.data / name)
        before = set(node.data.rglob("*"))
        with pytest.raises(RuntimeError):
            node.start()
        assert f"{node.data / name.split('/')[0]} was not made by" in node.log_since_start()
        assert set(node.data.rglob("*")) == before and mine.read_text() == "mine"
    node.restart(data=str(node.data / f"lacuna-{role}"))
    append(cluster, "t", 1)
    assert values(cluster, "t") == [1] and mine.read_text() == "mine"


def test_nodes_share_a_folder_with_files_under_other_names(cluster, append):
    planted = []
    for node in (cluster.origin, cluster.host):
        node.destroy()
        names = ("lake/a.parquet", "blobs/t/a.file", "lock")
        planted += [plant(node.data / name) for name in names[: 3 if node is cluster.host else 2]]
        (node.data / "uploads").mkdir()
        node.start()
    append(cluster, "t", 1)
    assert values(cluster, "t") == [1]
    assert {path.read_text() for path in planted} == {"mine"}


def test_a_restart_removes_a_nodes_working_files_and_no_others(cluster, tmp_path):
    for node, folder in ((cluster.origin, "uploads"), (cluster.host, "spill")):
        node.kill()
        leftover = plant(node.data / folder / "lacuna-scratch-17")
        mine = plant(node.data / folder / "a.parquet")
        node.start()
        assert mine.exists() and not leftover.exists()
    cluster.host.kill()
    elsewhere = plant(tmp_path / "scratch/17")
    (cluster.host.data / "spill").rename(tmp_path / "away")
    (cluster.host.data / "spill").symlink_to(elsewhere.parent)
    cluster.host.start()
    assert elsewhere.exists() and (cluster.host.data / "spill").is_symlink()


@pytest.mark.parametrize("name", ["cluster.json", "publisher/key.pem", "host-0/data/spill/1"])
def test_cluster_up_does_not_move_into_a_folder_where_its_names_are_taken(tmp_path, name):
    mine = plant(tmp_path / name)
    done = run("cluster", "up", "--dir", tmp_path, check=False, timeout=60)
    assert done.returncode == 1 and "was not made by a Lacuna cluster" in done.stderr
    assert mine.read_text() == "mine" and len(list(tmp_path.iterdir())) == 1


def test_a_new_disk_may_be_mounted_at_a_folder_of_a_node(cluster, append):
    for node, folder in ((cluster.origin, "bucket"), (cluster.host, "spill")):
        node.destroy()
        (node.data / "lost+found").mkdir(parents=True)
        (node.data / folder / "lost+found").mkdir(parents=True)
        node.start()
        assert (node.data / folder / "lost+found").exists()
    append(cluster, "t", 1)
    assert values(cluster, "t") == [1]


@pytest.mark.parametrize("found_empty", [True, False])
def test_a_node_deletes_no_entry_whose_name_is_a_number(cluster, append, found_empty):
    folders = [cluster.host.data / "spill"]
    folders += [cluster.origin.data / name for name in ("uploads", "merging")]
    if found_empty:
        cluster.host.destroy()
        cluster.origin.destroy()
        for folder in folders:
            folder.mkdir(parents=True)
        cluster.origin.start()
        cluster.host.start()
    names = ("1", "2/a.parquet", "20270110/a.parquet", "0123456789abcdef", "lacuna-scratch-1.bak")
    planted = [plant(folder / name) for folder in folders for name in names]
    cluster.origin.restart()
    cluster.host.restart()
    append(cluster, "t", 1)
    assert values(cluster, "t") == [1]
    assert {path.read_text() for path in planted} == {"mine"}
