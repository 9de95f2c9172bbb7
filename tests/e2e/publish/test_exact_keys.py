"""A key matches only if it is exactly a value of its column, as the command leaves that."""

import datetime

import pandas as pd
import pyarrow as pa
import pytest

from support.desk import desk as desk


def floats(*values):
    return pa.array(values, pa.float32())


def test_a_folder_that_widens_a_key_replaces_no_other_row(desk):
    for strike in (97, 98):
        desk.write(f"lake/strike={strike}/a.parquet", id=[1], px=[strike])
    desk.publish("./lake")
    desk.write("fixes/strike=97.5/f.parquet", id=[1], px=[1])
    desk.write("fixes/strike=97/f.parquet", id=[1], px=[2])
    desk.publish("./fixes --by-values --upsert-by strike,id")
    assert desk.rows("SELECT strike, px FROM @ ORDER BY 1") == [(97, 2), (97.5, 1), (98, 98)]


def test_a_first_upsert_compares_keys_in_their_chosen_type(desk):
    desk.write("fixes/h=9/a.parquet", id=[1], px=[1])
    desk.write("fixes/h=09/b.parquet", id=[1], px=[2])
    done = desk.run(
        "publish @ ./fixes --by-values --upsert-by h,id --partition-type h=INTEGER", check=False
    )
    assert "duplicate_key" in done.stderr


@pytest.fixture
def days(desk):
    for day in (1, 2):
        desk.write(f"lake/day={day}/a.parquet", id=[1, 2])
        desk.write(f"busted/day={day}/k.parquet", id=[1])
        (desk.folder / f"busted/day={day}/k.csv").write_text("id\n1\n")
    desk.publish("./lake")
    return lambda: desk.rows("SELECT day, id FROM @")


@pytest.mark.parametrize("name", ["k.parquet", "k.csv"])
@pytest.mark.parametrize("flags", ["", "--base ./busted", "--key-columns id,day", "--stage ./list"])
def test_the_folder_of_a_list_of_keys_is_a_key(desk, days, name, flags):
    desk.publish(f"--delete-keys ./busted/day=1/{name} {flags}")
    if "stage" in flags:
        desk.run("commit ./list")
    assert days() == [(1, 2), (2, 1), (2, 2)]


def test_equal_lists_in_two_folders_are_two_commands(desk, days):
    desk.publish("--delete-keys ./busted/day=1/k.csv --id bust")
    desk.refused("publish @ --delete-keys ./busted/day=2/k.csv --id bust", "different command")


def test_a_folder_below_the_base_must_be_a_column_or_be_left_out(desk, days):
    desk.write("busted/date=1/k.parquet", id=[1])
    command = "publish @ --delete-keys ./busted/date=1/k.parquet --base ./busted"
    desk.refused(command, "no column 'date'")
    desk.run(f"{command} --key-columns id")
    assert days() == [(1, 2), (2, 2)]


@pytest.mark.parametrize("narrow", ["table", "file"])
def test_a_float_key_of_another_width_is_refused(desk, narrow):
    ours, theirs = floats(100.1), pa.array([100.1])
    if narrow == "file":
        ours, theirs = theirs, ours
    desk.publish(desk.write("a.parquet", strike=ours, bid=[1]))
    desk.write("fix.parquet", strike=theirs, bid=[2])
    desk.refused("publish @ ./fix.parquet --by-values --upsert-by strike", "bad_key")
    desk.write("fix.parquet", strike=ours, bid=[2])
    desk.publish("./fix.parquet --by-values --upsert-by strike")
    assert desk.column("bid") == [2]


@pytest.mark.parametrize(
    ("keys", "bad", "good"),
    [
        ([2.0**53, 1.0], "k\n9007199254740993", "k\n9007199254740992"),
        ([0.1, 1.0], "k\n0.10000000000000000001", "k\n0.10000000000000001"),
        (floats(2**24, 1), "k\n16777217", "k\n16777216"),
        ([datetime.time(9), datetime.time(10)], "k\n2027-01-05 09:00:00", "k\n09:00"),
        ([datetime.time(9), datetime.time(10)], "k\n09:00:00+02", "k\n09:00:00"),
        ([12000, 12], "k;amount\r\n12.000;1,5\r\n", "k;amount\r\n12000;1,5\r\n"),
        ([12000, 12], "k\n12.000", "k\n12000.0"),
        ([12.5, 12500.0], "k\tamount\n12.500\t1,5", "k,amount\n12.500,1.5"),
        ([1, 2], 'k,why\n3,"fat finger\n1,busted', 'k,why\n3,"fat\n""finger"""\n1,5" disk'),
        ([1, 2], 'k,why\n3,"fat\n1,"busted\n', 'k,why\r3,"fat" finger\r1,""\r'),
    ],
)
def test_a_key_that_may_be_another_is_refused(desk, keys, bad, good):
    desk.publish(desk.write("a.parquet", k=keys, n=[1, 2]))
    command = "publish @ --delete-keys ./keys.csv --key-columns k"
    (desk.folder / "keys.csv").write_bytes(bad.encode())
    desk.refused(command, "bad_key")
    (desk.folder / "keys.csv").write_bytes(good.encode())
    desk.run(command)
    assert desk.column("n") == [2]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_keys_text_is_not_cleaned(desk, encoding):
    desk.publish(desk.write("a.parquet", sym=["\ufeffA", "A", "B\r\nC", "B\nC"]))
    (desk.folder / "keys.csv").write_bytes('sym\r\n\ufeffA\r\n"B\r\nC"\r\n'.encode(encoding))
    desk.publish("--delete-keys ./keys.csv")
    assert desk.column("sym") == ["A", "B\nC"]


def test_nor_is_a_name_in_a_list_taken_for_another(desk):
    desk.write("lake/a.parquet", x=[1])
    desk.write("lake/\ufeffa.parquet", x=[2])
    desk.publish("./lake")
    (desk.folder / "old.txt").write_text("\n\ufeffa.parquet\n")
    desk.refused("publish @ --remove-list ./old.txt", "byte order marks")
    desk.publish("--remove \ufeffa.parquet")
    assert desk.column("x") == [1]


@pytest.mark.parametrize(
    "use", ["{} --by-values --upsert-by strike", "--delete-keys {} --key-columns strike"]
)
@pytest.mark.parametrize("row", [0, 1])
def test_in_a_widened_column_a_key_has_the_width_of_its_row(desk, use, row):
    ours, theirs = [floats(100.1), pa.array([200.1])], [pa.array([100.1]), floats(200.1)]
    for n, strike in enumerate(ours):
        desk.publish(desk.write(f"{n}.parquet", strike=strike, bid=[n]))
    command = "publish @ " + use.format(desk.write("fix.parquet", strike=theirs[row], bid=[9]))
    desk.refused(command, "one was written as FLOAT")
    desk.write("fix.parquet", strike=ours[row], bid=[9])
    desk.run(command)
    assert sorted(desk.column("bid")) == [1 - row] + [9] * ("upsert" in use)


def test_a_new_float_key_goes_into_a_widened_column_once(desk):
    desk.publish(desk.write("a.parquet", strike=[200.1], bid=[1]))
    desk.write("fixes/a.parquet", strike=floats(100.1), bid=[2])
    twin = desk.write("fixes/b.parquet", strike=[100.1], bid=[3])
    desk.refused("publish @ ./fixes --by-values --upsert-by strike", "duplicate_key")
    twin.unlink()
    desk.publish("./fixes --by-values --upsert-by strike")
    assert sorted(desk.column("bid")) == [1, 2]


def indexed(desk, index, kind):
    """Publishes two rows of one symbol, and gives the command that deletes the first."""
    frame = pd.DataFrame({"symbol": ["A", "A"], "n": [1, 2]}, index)
    frame.to_parquet(desk.folder / "a.parquet")
    desk.publish("./a.parquet")
    getattr(frame[["symbol"]].head(1), f"to_{kind}")(desk.folder / "keys", index=True)
    return "publish @ --delete-keys ./keys"


@pytest.mark.parametrize("kind", ["parquet", "csv"])
@pytest.mark.parametrize(
    "index",
    [pd.to_datetime(["2027-01-05", "2027-01-07"]), ["x", "y"], [[4, 5], ["x", "x"]]],
    ids=["times", "texts", "levels"],
)
@pytest.mark.parametrize("renamed", [False, True])
def test_an_unnamed_index_is_a_key(desk, index, kind, renamed):
    command = indexed(desk, index, kind)
    if renamed:
        desk.publish("--rename-column __index_level_0__=label")
    desk.run(command)
    assert desk.column("n") == [2]


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_an_index_of_integers_that_the_table_has_may_be_row_numbers(desk, kind):
    command = indexed(desk, [17, 4], kind)
    desk.refused(command, "--key-columns")
    desk.run(f"{command} --key-columns symbol,__index_level_0__")
    assert desk.column("n") == [2]


def test_a_key_that_was_rounded_to_a_float_does_not_pass_for_a_new_one(desk):
    desk.publish(desk.write("a.parquet", strike=[100.123456789], bid=[1]))
    desk.write("fix.parquet", strike=floats(100.123456789), bid=[2])
    desk.refused("publish @ ./fix.parquet --by-values --upsert-by strike", "bad_key")
