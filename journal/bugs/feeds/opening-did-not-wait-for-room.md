# Opening a channel failed at once on full origins

An independent tester (a model) found it. Only commits of batches were tried again. Opening now is too, for
`--origin-wait`.

Test: tests/e2e/feed/test_opening_channels.py.
