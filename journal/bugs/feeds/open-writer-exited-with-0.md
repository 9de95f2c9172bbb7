# A program exited with 0 though its last flush failed

An independent tester (a model) found it. Python only prints an exception in an `atexit` handler. The writer now
registers `_exit(1)` with the C library, which runs it after Python has cleaned up. `os._exit` would have skipped the
flushing of the program's other writers and files.

Test: tests/e2e/feed/test_bad_batches.py.
