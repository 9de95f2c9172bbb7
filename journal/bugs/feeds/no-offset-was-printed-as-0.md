# A channel without an offset printed 0

An independent tester (a model) found it. A source whose offsets start at 0 went on after that, and never sent its first
message. `--print-offset` now prints `none`, which `--from-offset` takes.

Test: tests/e2e/feed/test_opening_channels.py.
