# A rewritten file was left out, though its rows were gone

The project's own records admitted it, and an independent tester (a model) showed that a rolling window with
`--based-on` was enough. A file counted as present while any file that had replaced it stayed. Past 2^24 pairs of files,
that was any output at all.

A named input is now left out only if all its heirs are there, and their bounds and counts cover it. Otherwise it is refused. That is decided when the file comes, so it holds for
the links that 0.2.0 wrote, and the limit on pairs can only turn an answer into a refusal. The new day of a window
goes at the end, where it used to take the old one's place.

Refusing in a folder too would stop every hourly job once one output was removed. There the input stays out, as any
removed file does. Other bytes under a rewritten file's name used to go in beside the old rows, and are now refused.
That needs a new note, so it does not cover the unmerged inputs of 0.2.0's rewrites.

Our first fix added an input whenever no heir was of its partition and time. A tester showed that this doubled rows
whose times a tool had changed, and brought erased rows back. Our second took a file for a day that leaves a window
only if the outputs were all newer and their other columns could not hold its rows. Another tester doubled rows with a
rewrite that set a new load time and corrected a price. Nothing tells the two apart, so we no longer guess: a day that
left a window under `--based-on` comes back with `--allow-duplicates`.

Tests: `test_an_input_whose_rows_are_partly_gone_is_refused`,
`test_a_day_that_left_a_guarded_window_comes_back_only_if_that_is_asked_for`,
`test_a_rewrite_with_a_new_time_and_new_values_is_not_doubled`,
`test_a_corrected_input_does_not_go_in_beside_its_old_rows`. Cost: a look-up of each heir.

The model in `tests/e2e/support/sequences/lake_job.py` went on expecting such a day back without the flag. Its three usual seeds
never took that step, and 9 of 24 failed. It now requires the refusal, and then the exact rows with the flag.
