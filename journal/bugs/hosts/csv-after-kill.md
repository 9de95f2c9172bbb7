# CSV passed for whole after kill -9

The manual admitted it, and an independent tester (a model) showed that five readers took the cut file without an error.

CSV has no end of its own, and a killed command can't write its mark. The command now starts a small process that waits for
its end and writes the mark unless it was dismissed. That also covers an output that took nothing for three seconds. It
costs one `fork` for each CSV result.

The first mark only closed the field if the command had died inside quotes, so it now has an unreadable line for either case.

A kill of the whole process group left no mark, so that process now has a group of its own. And after any other signal, Python's `csv` without
`strict=True` gave the mark as a last row. Off a terminal the mark is now a field of 129 KiB, which is past that reader's limit. It begins and
ends with the old line, for programs that look for it. A file that can't grow gives back enough whole pieces for it to fit.

If both processes are killed at once, nobody can write a mark, so it must be there already. We weighed keeping it ahead of the rows and cutting it off at
the end, but that can cut off what another process has just added to the same file. Instead, a file's first 12 bytes are an open quote and a byte that is not
UTF-8, until the command ends or has written its mark. That costs two small writes. A reader of the unfinished file now fails too, as it should.

A pipe or a file that is open for appending can't be written twice, and no text fails every reader. The exit status always tells.

Test: `test_the_cut_is_marked_after_kill_9_in_quotes_or_not` and the next, in `tests/e2e/host/test_csv_files.py`.
