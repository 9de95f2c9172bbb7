"""publishing.md: "A name or folder stands for its rows wherever they are now"."""

import pytest

from support.desk import desk as desk

WAYS = {
    "compacted": ["compact @", "publish @ ./fix/1.parquet --delete-where id=1"],
    "as_a_folder": ["publish @ ./fix --replace mon/09.parquet"],
    "after_a_rewrite": [
        "publish @ ./sorted.parquet --replace mon/ --based-on 1",
        "publish @ ./fix/1.parquet --replace sorted.parquet",
    ],
}


def ids_after_reload(desk, commands):
    desk.write("lake/mon/09.parquet", id=[1, 2], px=[0, 0])
    desk.write("lake/tue/09.parquet", id=[3], px=[0])
    desk.write("sorted.parquet", id=[2, 1], px=[0, 0])
    desk.write("fix/1.parquet", id=[1], px=[1])
    desk.publish("./lake")
    for command in commands:
        desk.run(command)
    desk.run("publish @ ./lake --replace mon/ --split-compacted", check=False)
    return desk.column("id")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing links it to the folder")
@pytest.mark.parametrize("way", WAYS)
def test_a_reload_does_not_double_a_corrected_row(desk, way):
    assert ids_after_reload(desk, WAYS[way]).count(1) == 1
