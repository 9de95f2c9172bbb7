# An empty hour kept a day from being replaced

**Found.** An independent tester (a model), with `publish DAY --delete-where "d = 1"`.

**Cause.** No condition matches a file that has no rows, so it kept its name, and the new file of that name was refused. If
the hour was empty again, it counted as a file that was published already, whose rows the deletion might take.

**Fix.** With `--delete-where`, a file with no rows gives way to a new one of its name, and a new file with no rows has
none to lose. A second tester showed that a used list of only empty files then deleted again, so some file must be new. An empty
file that was merged with another day's still keeps its name, as only a new merged file can
lose a part.

**Test.** tests/e2e/publish/test_replacing_empty_hours.py.
