# NumPy's bytes were cut at a zero

An independent tester (a model) found it. Three 4-byte ids were confirmed as one byte, since Arrow ends each value of
the types `S` and `U` at its first zero. Such columns, and the fields of a structured array, now go through NumPy's own
`tolist`, at the cost of a Python object for each value.

Test: tests/e2e/feed/test_frames.py.
