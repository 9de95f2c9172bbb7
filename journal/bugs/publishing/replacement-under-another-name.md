# A correction under another name was linked to nothing

**Found.** Independent testers (models). After `fixed.parquet --replace mon/09.parquet`, replacing `mon/` doubled the
hour and removing it left the hour. A copy by exports took such a file, or one that a Delta deletion had rewritten,
beside the old rows. `--rolled-back take` put one back beside its original.

**Cause.** Only `--based-on` and upserts recorded where rows went.

**Fix.** Whenever files of new names take the place of one that leaves or is cut, a note under the old name lists them.
Scopes, exports and rollbacks read it. The old name stands for them only if the user named them, or gave a folder with
no present file for a scope that is no single file. Otherwise each growing file would be refused when it starts again.
An upsert's note would not do, since each removal lists all of those, and a partition's job would add some every run.

Two more finds came along. After a rename or a drop of `day`, no bounds were found for `day=1/`, which was taken for
"has none of its rows". And `files --prefix` had its own selection, which missed rewrites. An export also listed a file
as replaced whose bytes the table had again, so `check` called the copy's only row a double.

A tester (a model) found that the note kept a name that a partition's own reload had freed, and that it linked
each of two corrected days to both. Those are mended. Three more cases
needed [one walk through all the links](reload-doubles-a-stand-in.md).

**Cost.** A note of about 100 bytes for each such file, which exports list among their ancestors. Earlier releases left
none. We also linked the files of `--replace-all`, and undid that, since it stopped an archive of a table that is
loaded anew each day. They are now [linked if their bounds allow](../exports/reloaded-source-doubles-copy.md).

**Test.** tests/e2e/publish/test_replacements.py, and the last test of test_moved_rows.py.
