# A renamed file's correction went in beside its old rows

**Found.** An independent tester (a model). `9.parquet` became `09.parquet` in the lake and was left out as present.
`--replace 09.parquet` then passed for a job's first run.

**Cause.** Only the run that left the file out knew that the two names were one file, and it made no version.

**Fix.** Such a run stores the names in one receipt for each table, as commits of quiet lists do. A `--replace` of a name
that the table lacks looks there, and is refused while the twin's rows stay and its old name is not in the folder.

A version for the note would have moved `--if-latest` and woken followers. Refusing whenever a published file is missing
from the folder would have stopped each job that deletes what it has published.

**Cost.** One request for a first `--replace`. A publish that printed a note reads the head again, and one that left a
new name out reads the receipt, and writes it if the name is new. It [first had a limit](left-out-names-were-forgotten.md).
Renames from before this release are unknown.

**Test.** `test_a_renamed_file_is_not_replaced_beside_its_old_rows` in tests/e2e/publish/test_equal_bytes.py.
