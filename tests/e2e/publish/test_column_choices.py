"""What a column was given outlasts versions that lack it, or that have it in another type."""

import pytest

from support.publishing import columns, listing, refusal, values, write


@pytest.fixture
def replace(cluster, tmp_path):
    def replace(*flags, name="now.parquet", **given):
        folder = tmp_path / str(len(list(tmp_path.iterdir())))
        write(folder / name, **given)
        cluster.publish("t", folder, "--replace-all", *flags)

    return replace


@pytest.fixture
def renamed(cluster, replace):
    replace(x=[1], px=[1.5])
    cluster.publish("t", "--rename-column=px=price")
    replace(x=[2])
    assert columns(cluster, "t") == [("x", "BIGINT")]
    return cluster


@pytest.mark.parametrize("flags", [[], ["--rename-column=px=price"]])
def test_a_rename_waits_for_its_column(renamed, replace, tmp_path, flags):
    replace(*flags, x=[3])
    renamed.publish("t", write(tmp_path / "a.parquet", x=[4], px=[4.5]), *flags)
    renamed.publish("t", write(tmp_path / "b.parquet", x=[5], price=[5.5]))
    assert renamed.host.rows("FROM t") == [[3, None], [4, 4.5], [5, 5.5]]
    assert columns(renamed, "t") == [("x", "BIGINT"), ("price", "DOUBLE")]
    assert not [key for key in listing(renamed, "schema", "t")["properties"] if "chosen" in key]


@pytest.mark.parametrize(
    ("edit", "wanted"),
    [
        ("--rename-column=price=cost", ["x", "cost"]),
        ("--add-column=px", ["x", "px"]),
        ("--rename-column=x=price", ["price", "px"]),
    ],
)
def test_a_waiting_rename_gives_way_to_a_later_edit(renamed, tmp_path, edit, wanted):
    renamed.publish("t", edit)
    renamed.publish("t", write(tmp_path / "a.parquet", x=[4], px=[4.5]))
    assert [name for name, _ in columns(renamed, "t")] == wanted
    assert renamed.host.rows("FROM t") == [[2, None], [4, 4.5]]


def test_a_waiting_column_is_dropped_under_all_its_names(renamed, tmp_path):
    renamed.publish("t", "--drop-column=price")
    for name in ("px", "price"):
        renamed.publish("t", write(tmp_path / f"{name}.parquet", {"x": [4], name: [4.5]}))
    assert columns(renamed, "t") == [("x", "BIGINT")]


def test_a_chosen_type_waits_for_its_column(cluster, replace):
    replace("--partition-type=zip=VARCHAR", name="zip=10001/a.parquet", x=[1])
    replace(x=[2])
    replace(name="zip=10002/a.parquet", x=[3])
    assert values(cluster, "t", "zip") == ["10002"]


def test_a_rename_outlasts_a_sync_that_leaves_no_file(cluster, tmp_path):
    cluster.run("sync", "t", write(tmp_path / "lake/now.parquet", x=[1], px=[1.5]).parent)
    cluster.publish("t", "--rename-column=px=price")
    for given in ({"x": [2]}, {"x": [3], "px": [3.5]}):
        cluster.run("sync", "t", write(tmp_path / "lake/now.parquet", **given).parent)
    assert values(cluster, "t", "price") == [3.5]


def test_a_sort_key_waits_for_its_column(cluster, replace, tmp_path):
    replace("--sort-by=a", x=[2, 1], a=[2, 1])
    replace(x=[3])
    cluster.publish("t", write(tmp_path / "4.parquet", x=[4]))
    cluster.publish("t", write(tmp_path / "5.parquet", x=[6, 5], a=[2, 1]))
    assert cluster.host.rows("SELECT x FROM t") == [[3], [4], [5], [6]]


@pytest.mark.parametrize(("third", "flags"), [("07", []), ("2", ["--partition-type=p=VARCHAR"])])
def test_an_empty_folder_value_is_text_once_its_column_is(cluster, tmp_path, third, flags):
    for x, value in enumerate(["", "NULL", "10"]):
        write(tmp_path / f"lake/p={value}/a.parquet", x=[x])
    assert cluster.publish("t", tmp_path / "lake") == cluster.publish("t", tmp_path / "lake")
    write(tmp_path / f"lake/p={third}/a.parquet", x=[3])
    cluster.publish("t", tmp_path / "lake", *flags)
    assert cluster.host.rows("SELECT p FROM t ORDER BY x") == [[""], [None], ["10"], [third]]
    assert cluster.host.rows("SELECT x FROM t WHERE p = ''") == [[0]]


@pytest.mark.parametrize("flags", [[], ["--sort-by=x"]])
def test_an_empty_folder_value_is_not_merged_with_nulls(cluster, tmp_path, flags):
    for x, name in enumerate(["/a", "/b", "10/a", "NULL/a", "NULL/b"]):
        write(tmp_path / f"lake/p={name}.parquet", x=[x])
    cluster.publish("t", tmp_path / "lake")
    cluster.run("compact", "t", *flags)
    cluster.publish("t", "--partition-type=p=VARCHAR")
    assert cluster.host.rows("SELECT p FROM t ORDER BY x") == [[""], [""], ["10"], [None], [None]]


@pytest.mark.parametrize("command", ["publish", "sync"])
def test_a_first_sort_key_may_be_missing_from_some_files(cluster, tmp_path, command):
    write(tmp_path / "lake/1.parquet", x=[2, 1])
    write(tmp_path / "lake/2.parquet", x=[4, 3], a=[2, 1])
    job = (command, "t", tmp_path / "lake")
    assert "typo" in refusal(cluster, *job, "--sort-by=typo")
    cluster.run(*job, "--sort-by=a,x")
    assert cluster.host.rows("SELECT x FROM t") == [[1], [2], [3], [4]]
