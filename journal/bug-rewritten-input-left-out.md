# A rewritten file was left out, though its rows were gone

The project's own records admitted it, and an independent tester (a model) showed that a rolling window with
`--based-on` was enough. A file counted as present while any file that had replaced it stayed. Past 2^24 pairs of files,
that was any output at all.

A named input is now left out only if all its heirs are there, and their bounds and counts cover it. Otherwise it is refused. That is decided when the file comes, so it holds for
the links that 0.2.0 wrote, and the limit on pairs can only turn an answer into a refusal. A day that leaves a window
gets no link, and the new day goes at the end, where it used to take the old one's place.

Refusing in a folder too would stop every hourly job once one output was removed. There the input stays out, as any
removed file does. Other bytes under a rewritten file's name used to go in beside the old rows, and are now refused.
That needs a new note, so it does not cover the unmerged inputs of 0.2.0's rewrites.

Our first fix added an input whenever no heir was of its partition and time. A tester showed that this doubled rows
whose times a tool had changed, and brought erased rows back. A file now counts as leaving a window only if the outputs
are all newer than the table, it is not the latest itself, and the outputs' other columns can't hold its rows.

Tests: `test_an_input_whose_rows_are_partly_gone_is_refused`, `test_a_day_that_left_a_guarded_window_can_come_back`,
`test_a_corrected_input_does_not_go_in_beside_its_old_rows`. Cost: a look-up of each heir.
