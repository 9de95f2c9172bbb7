# An IntFlag parameter raised RecursionError

An independent tester (a model) found it in our handling of lists. A flag can be iterated, and yields flags, so it was taken
for a list without end. It is now sent as its number.

Test: `test_flags_are_their_number` in tests/e2e/python/test_python_inputs.py.
