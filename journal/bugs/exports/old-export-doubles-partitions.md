# An export by 0.2.0 doubled the partitions whose values it had taken in

**Found.** An independent tester (a model). 0.2.0 exported `k=NULL/f.parquet` as `k-NULL/f.parquet`, with a column `k`. Publishing that
into the same table doubled its rows, and exited with 0.

**Cause.** Such a file has no provenance. The two names were matched only if the export came first and the original second.

**Fix.** They are matched both ways, for a folder that starts with the name of a column that the file stores. The publish fails as
`name_in_use`, as it does for an export that kept its names.

**Rows that 0.2.0 has already doubled.** `check` reports a file that has the export's form of another's name, as many rows and the same
bounds. Once either was merged or sorted by 0.2.0, nothing ties the two together, and the changelog says to compare counts.

A second tester showed that the rows were still doubled if the column was renamed before the export, if the folder escapes its name, or if
a plain folder also starts with a column's name and a dash. The fix had guessed one earlier name. Now each dash that follows any name of a
stored column is tried both ways.

**Cost.** One more lookup of a name for each new file in such a folder.

**Test.** `test_an_earlier_export_that_took_in_its_folders_values_stays_out` in tests/e2e/publish/test_exports_published.py.
