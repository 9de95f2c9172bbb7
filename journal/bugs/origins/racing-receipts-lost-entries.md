# Commands that added to one receipt at once lost each other's entries

**Found.** By a developer (a model), in a run of the tests under ASan on a busy machine.
`test_a_renamed_file_is_known_however_many_others_were_left_out` failed once. Three jobs had each left out 900 copies, and the
table later knew none of one job's, so the next run was refused as `rows_in_doubt`.

**Cause.** The origin read the stored receipt, joined the new entries to it, and then read the receipt's tag again as the value
that its swap expects. A write between the two reads passed the comparison and was overwritten, after it had been confirmed.
The receipt of staged lists that made no version is joined in the same way, and 0.4.0 loses entries of that too. Settling a
receipt had the same gap.

**Fix.** The tag is read before the receipt, and the swap expects that one. The loser of a race starts again.

**Test.** `test_no_confirmed_entry_is_lost` in tests/e2e/origin/test_racing_receipts.py. Both of its cases failed without the fix,
and that of lists fails on 0.4.0. Both passed 20 times with it.

**Cost.** A race that lost entries now takes another try. Entries that were lost can't be brought back.
