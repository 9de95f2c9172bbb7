# `schema` printed the raw records of channels

An independent tester (a model) found it. It listed every property, such as `channel/a: b6664a55322cd43c 7`. It now
leaves those of channels, `live` and `sync` to the commands that explain them. `--json` has them all.

Test: tests/e2e/feed/test_opening_channels.py.
