# A file that 0.2.0 misread was not known once it had been mended

**Found.** An independent tester (a model). After such a table was replaced by its export, the folder's job added cut and
removed files again. And after `check`'s remedy, the job called the mended file removed, and could be refused for it.

**Cause.** The export has the misread bytes, and mending them dropped the seal and the provenance with it. In the second case
the earlier reading was looked up first, and found as removed.

**Fix.** The provenance is read from the file as it came. The earlier reading gives way if the table has the new one under
that name.

A folder's files are now also looked up by their earlier reading under `--based-on`, which had brought removed ones back.

**Test.** The last three in tests/e2e/publish/test_check_remedies.py.

**Cost.** A sealed file that needs mending is decoded twice. A folder's file whose name a correction has taken is read at
every run.
