# A deletion that was rolled back stayed in a copy by exports

**Found.** A reader of the code (a model). A copy took an export after a deletion. The source rolled that back, and the
copy's publish of the next export exited with 0 and still lacked the row.

**Cause.** The copy knew the whole file as the ancestor of the thinned one, and left it out as it would in a lake's folder.

**Fix.** Provenance says which ancestors lost rows on the way, and the copy notes that (`a`). If such an ancestor comes as
an exported file, it is another state of the source, and is refused with the advice of `--replace-all`. The lake's own file still stays out.

We at first also checked every other exported ancestor against its heirs' bounds. A second tester's archive of exports was then
refused for its own deletions, so that is undone, and a table that takes its own export notes none of them.

**Test.** `test_a_deletion_that_was_rolled_back_is_not_missing_in_silence`, in tests/e2e/publish/test_exports_of_corrections.py.

**Cost and limits.** A rolled-back rewrite is still left out, with a note. An export from before a deletion is refused after one from after it.
