# A subscription passed a large answer that was then cut

An independent tester (a model) found it. Its token moved when the answer began, so nothing came until the next commit.
An update that fails now takes the token back. Reading each one whole first would have ended streaming.

Test: tests/e2e/python/test_ways_out.py.
