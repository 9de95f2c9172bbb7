"""Stories of publishing that still end with wrong rows. The README's known issues list each.

A command of a story may be refused, since a refusal that changes nothing would be a fix.
"""

import pytest

from support.desk import desk as desk
from support.stories import Story

DAYS = """
    write lake/mon/a 10 11
    write lake/tue/a 20 21
    publish ./lake
"""

# The story, and then the command that doubles a row.
DOUBLING = {
    "a late file without its folder's name": (
        f"""{DAYS}
        write lake/tue/late 22
        publish ./lake/tue/late.parquet
        rm lake/tue
        write lake/tue/a 20 21 22""",
        "./lake --replace tue/",
    ),
    "a staged addition after its folder was replaced": (
        f"""{DAYS}
        write lake/mon/b 12
        publish ./lake --stage ./list
        write out/mon/a 10 11 12
        publish ./out --replace mon/""",
        "--staged ./list",
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a row is doubled")
@pytest.mark.parametrize("name", DOUBLING)
def test_no_row_is_doubled(desk, name):
    story, command = DOUBLING[name]
    Story(desk).play(story)
    desk.run(f"publish @ {command}", check=False)
    assert not desk.rows("SELECT id FROM @ GROUP BY id HAVING count(*) > 1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a row is doubled")
def test_two_exports_of_one_table_do_not_start_another_twice_over(desk):
    Story(desk).play(f"""{DAYS}
        export ./all/a
        compact
        export ./all/b""")
    done = desk.run(f"publish {desk.table}_copy ./all", check=False)
    assert done.returncode != 0 or desk.rows("FROM @_copy") == desk.rows()
