# The remedy that `check` printed could lose a day, or bring deleted rows back

**Found.** An independent tester (a model) followed it word for word, on a lake of `day=N/part.0.parquet`. The first file went
in as `part.0.parquet`. The second was refused as `name_in_use`, whose advice then removed the first. A row that
`--delete-where` had erased came back with its original. A synced table was told to publish.

**Cause.** The remedy had no `--base`, named one original for a merged file, and did not look at the history.

**Fix.** It has `--base DIR` where names have folders, and counts a merged file's originals. It first lists the deletions
that may have touched the file. For a synced table it says to sync into a new one. The remedies for a lost folder and a
rename have `--split-compacted` where they need it. `name_in_use` for a file of another partition advises `--base`.

**Test.** tests/e2e/publish/test_check_remedies.py, on a store that 0.2.0 wrote.

**Limits.** The remedy does not delete those rows again by itself, since the condition may now match others.
