"""Inside a row, a struct or a list, text is compared with a time or a number as it is outside."""

from datetime import UTC, date, datetime, time
from decimal import Decimal

import pyarrow as pa
import pytest

import lacuna
from support.sql import publish_rows

ROWS = pa.table(
    {
        "sym": ["A", "A", "C"],
        "ts": [datetime(2027, 1, 5, 9, 30 + i, tzinfo=UTC) for i in range(3)],
        "day": [date(2027, 1, 5), date(2027, 1, 6), None],
        "clock": [time(9, 30), time(9, 31), None],
        "strike": [100.0, 97.5, 1.0],
        "px": [Decimal("2.50"), Decimal("2.25"), None],
        "size": [2, 7, None],
        "code": ["02", "7", None],
        "halted": [True, False, None],
        "leg": [{"k": 100.0, "n": "x"}, {"k": 97.5, "n": "x"}, None],
        "fills": [[100.0, 2.0], [97.5], None],
    }
)
VALUES = [
    ("ts", "'2027-01-05 09:30:00'", 1),
    ("ts", "'2027-01-05T04:30:00-05'", 1),
    ("ts", "'2027-01-05 09:30:00.000000001'", 0),
    ("day", "'2027-1-5'", 1),
    ("day", "'2027-01-05 12:00:00'", 0),
    ("clock", "'09:30'", 1),
    ("strike", "'100'", 1),
    ("px", "'2.5'", 1),
    ("px", "'2.254'", 0),
    ("size", "'02'", 1),
    ("size", "'1.5'", 0),
    ("size", "code", 2),
    ("code", "2", 1),
    ("halted", "'t'", 1),
    ("to_hours(size)", "'120 minutes'", 1),
]
FORMS = [
    "{0} = {1}",
    "(sym, {0}) = ('A', {1})",
    "(sym, {0}) IN (('A', {1}), ('B', {1}), ('B', NULL))",
    "NOT ((sym, {0}) NOT IN (('A', {1}), ('B', {1})))",
    "(sym, (1, {0})) = ('A', (1, {1}))",
    "{{'s': sym, 'v': {0}}} = {{'v': {1}, 's': 'A'}}",
    "sym = 'A' AND [{0}] = [{1}]",
]


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    publish_rows(shared_cluster, tmp_path_factory.mktemp("files"), "legs", ROWS)
    return lacuna.connect(shared_cluster.host.config)


def count(host, test, params=()):
    return len(host.sql(f"SELECT sym FROM legs WHERE {test}", list(params)).to_arrow())


@pytest.mark.parametrize(("column", "value", "rows"), VALUES)
def test_a_part_is_compared_as_it_would_be_alone(host, column, value, rows):
    assert {form: count(host, form.format(column, value)) for form in FORMS} == dict.fromkeys(
        FORMS, rows
    )


@pytest.mark.parametrize(
    ("test", "params"),
    [
        ("(sym, ts) = (?, ?)", ["A", "2027-01-05T09:30:00Z"]),
        ("leg = {'n': 'x', 'k': '100'}", []),
        ("leg = ('100', 'x')", []),
        ("fills = ['100', '2']", []),
        ("fills = ?", [["100", "2"]]),
        ("EXISTS (FROM (VALUES ('A', '100')) v(s, k) WHERE (s, k) = (sym, strike))", []),
    ],
)
def test_nested_columns_parameters_and_subqueries_do_the_same(host, test, params):
    assert count(host, test, params) == 1


def test_a_join_on_rows_does_the_same(host):
    keys = "(VALUES ('A', '100'), ('A', '97.50')) v(s, k)"
    for on in ("(sym, strike) = (s, k)", "(s, k) = (sym, strike)"):
        assert len(host.sql(f"SELECT sym FROM legs JOIN {keys} ON {on}").to_arrow()) == 2


def test_a_nested_column_of_text_is_read_as_the_numbers_that_it_meets(host):
    assert count(host, "fills = fills::INT[]::VARCHAR[]") == 1
    assert count(host, "fills::INT[] = fills::INT[]::DOUBLE[]::VARCHAR[]") == 2
    with pytest.raises(lacuna.Error, match="'97.5' has more places"):
        count(host, "fills::INT[] = fills::VARCHAR[]")


def test_a_deletion_spares_the_listed_rows(shared_cluster, tmp_path):
    publish_rows(shared_cluster, tmp_path, "spared", ROWS)
    keys = "(('A', '2027-01-05 09:30:00'), ('C', '2027-01-05 09:32:00'))"
    shared_cluster.publish("spared", f"--delete-where=(sym, ts) NOT IN {keys}")
    assert shared_cluster.host.rows("SELECT strike FROM spared") == [[100], [1]]
