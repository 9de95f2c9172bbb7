# A history that ended before damage forgot its lost times

**Found by** an independent tester (a model). After a restore, a backup whose latest version was damaged, and a second
restore, a time that the first restore had lost named a version again.

**Cause.** A table's state belongs to its head, so a history that was cut short got none. A restore that ends before damage
in the folder did the same.

**Fix.** Both keep the state without its partners and date, and mark it as `cut`. The origin then takes the head from the
history, and the lost times, the operator's verdicts and the receipts up to that head from the state. Without those, a new command
that equalled an earlier one passed for its retry.

**Cost.** An origin of 0.4.0 refuses to restore such a table.

**Test.** `test_lost_times_stay_refused_in_a_history_that_ends_before_damage`.
