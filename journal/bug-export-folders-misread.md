# Readers got text for an export's dates, and its hours out of order

**Found.** Independent testers (models). pyarrow read `day=2027-01-05` as text, and all readers took `hour=10` before
`hour=9`. Their leads also showed that a rewritten column of no type became `INTEGER`, and that a name of 255 bytes
failed once it got its place before it.

**Cause.** The export kept the usual layout although it knew of the first two. The engine can't write Parquet's null type.

**Fix.** Folders are kept only if no value is a date and the paths sort in the version's order. The null type is put into
the footer afterwards. A name that is too long gets a hash in place of its end.

**Tests.** In `tests/e2e/test_export.py`, from `test_pyarrow_gets_dates_from_an_export` to
`test_a_column_of_no_type_keeps_none_when_it_is_written_again`.

**Cost.** The files of such tables are written again, which is slower than copying and loses the writer's metadata. A
program that opens `day=...` by name must open `day-...`, and Spark needs `recursiveFileLookup`. No layout that keeps a
date in a folder's name gives pyarrow a date.
