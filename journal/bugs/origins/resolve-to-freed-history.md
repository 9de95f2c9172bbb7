# `resolve` chose a history whose files were gone

**Found.** An independent tester (a model). The tier compacted and expired while an append was lost. The operator then chose
the history with the append, some of whose files had been freed. The command exited 0, and discarded the history that
could be read.

**Cause.** A verdict looked only at records.

**Fix.** It is refused if no member has some blob of the chosen head, while another head is whole and may be chosen. If none
is, the table must still be able to go on. We first refused this without an expiry too, and a test showed that the files may
then be on a forgotten origin that will return.

**Test.** `test_a_history_that_has_lost_files_is_not_chosen_over_a_whole_one` in tests/e2e/origin/test_returning_origins.py.

**Cost and limits.** The origin that takes the verdict confirms no version while it counts the copies. Only the head is
checked, and only that of the table which is named.
