# An export of an Iceberg table's copy was refused as an Iceberg table

**Found.** An independent tester (a model), who published and synced such an export. A job's `20270105-09-UUID.parquet`
was refused too.

**Cause.** A file is known as Iceberg's by its name, which the export kept. The pattern also took any number of digits
for Iceberg's five.

**Fix.** An export puts `x` before a name that only a table format gives, and the pattern has five digits. An earlier
export still needs `--plain-files`, as the refusal says.

**Test.** The last two in tests/e2e/publish/test_export.py.
