"""`changes_since` reads an earlier version's values whatever has become of their columns."""

import pytest

from support.desk import desk as desk


@pytest.mark.parametrize("renames_first", [True, False])
def test_a_renamed_column_keeps_its_values_through_replace_all(desk, renames_first):
    desk.publish(desk.write("a.parquet", k=[1, 2], px=[10, 20]))
    steps = ["./b.parquet --replace-all", "--rename-column px=price"]
    desk.write("b.parquet", k=[1, 2], **{"price" if renames_first else "px": [10, 21]})
    for step in reversed(steps) if renames_first else steps:
        desk.publish(step)
    assert desk.rows("FROM changes_since('@', 1)") == [(2, 20, "delete"), (2, 21, "insert")]


def test_a_folders_value_that_is_read_anew_has_changed(desk):
    for hour in ("08", "10"):
        desk.write(f"lake/hour={hour}/a.parquet", x=[1])
    desk.publish("./lake --partition-type hour=VARCHAR")
    desk.publish("--partition-type hour=BIGINT")
    assert desk.rows("FROM changes_since('@', 1)") == [(1, "08", "delete"), (1, "8", "insert")]
