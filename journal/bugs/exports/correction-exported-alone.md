# A correction that was exported alone went beside the row that it corrects

**Found** by an independent tester (a model), who copied a table by exports of each day's new files.

**Cause.** A correction listed only the files that it had emptied.

**Fix.** It also lists those that it cut, if they stay and the export lacks them. Each is a family without a count, so a copy that has
the file refuses the correction, and one that has the correction refuses the file. Earlier releases read such a list too.

**Cost.** A copy is refused also if it has the file as it was after the cut, since nothing tells which cut that was. A tester met
that when copying one version day by day, after a row had changed its day. It has an expected failure.

**Test.** `test_a_correction_that_is_exported_alone_does_not_go_beside_its_old_row` and the next two, in tests/e2e/publish/test_exported_ancestors.py.
