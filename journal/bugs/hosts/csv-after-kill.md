# CSV passed for whole after kill -9

The manual admitted it, and an independent tester (a model) showed that five readers took the cut file without an error.

CSV has no end of its own, and a killed command can't write its mark. The command now starts a small process that waits for
its end and writes the mark unless it was dismissed. That also covers an output that took nothing for three seconds. It
costs one `fork` for each CSV result.

The first mark only closed the field if the command had died inside quotes, so it now has an unreadable line for either case.

A kill of the whole process group still leaves no mark. And after any other signal, Python's `csv` without `strict=True`
still gives the mark as a last row. Only a longer mark would stop it, and programs may look for the present one.

Test: `test_the_cut_is_marked_after_kill_9_in_quotes_or_not` in `tests/e2e/host/test_csv_files.py`.
