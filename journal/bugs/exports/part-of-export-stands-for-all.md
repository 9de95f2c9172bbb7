# Some files of a rewrite passed for all the rows of its inputs

**Found.** An independent tester (a model). A table was rewritten from hourly files into one for each symbol, and a copy was
made with `export --where` of one symbol. Publishing the hourly files to the copy then left them all out, with exit 0. With
over 16 outputs it left one out, and doubled the others' rows. 0.2.0 doubled them all.

**Cause.** An exported file names the inputs of its rewrite, and the copy took it for their only heir. A large rewrite's inputs
are shared out among its outputs, so a part of those did not even name them all.

**Fix.** An export that lacks some outputs of a rewrite says so, and shares all the inputs out among those that it has. The
copy records that for the rewrite, passes it on in its own exports, and refuses those inputs as `rows_in_doubt`. An export
that brings the rest clears it.

**Tests.** The last two in tests/e2e/publish/test_exports_published.py.

A third tester showed that a table which took back one of its own files was marked too, and its job then refused for good. A
table that made the rewrite itself is no longer marked. [A count](some-files-of-an-export.md) has since replaced the flag.
