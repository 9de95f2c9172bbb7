"""The order in which the tests start."""

import itertools

from support.schedule import long_ones_first


def test_each_process_begins_with_a_long_test():
    seconds = {"x": 40, "y": 90, "z": 60}
    ordered = long_ones_first(list("abcdexyz"), lambda test: seconds.get(test, 0), 2)
    assert "".join(ordered) == "yaxb" + "zcde"


def test_no_test_is_lost_or_repeated():
    for count, long, processes in itertools.product(range(20), range(20), range(1, 8)):
        tests = list(range(count))
        ordered = long_ones_first(tests, lambda test, long=long: 30 * (test < long), processes)
        assert sorted(ordered) == tests
