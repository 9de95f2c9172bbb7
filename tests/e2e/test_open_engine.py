"""Known bugs of the SQL engine. Each test asks for what should happen."""

import pytest


@pytest.mark.xfail(strict=True, reason="text is cut to the date that a map's key is compared with")
def test_a_map_of_dates_has_no_key_for_noon(shared_cluster):
    sql = "SELECT map_contains(MAP {DATE '2027-01-05': 1}, '2027-01-05 12:00')"
    assert shared_cluster.host.query(sql).get("rows") != [[True]]
