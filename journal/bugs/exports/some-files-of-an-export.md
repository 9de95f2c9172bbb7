# Some files of a whole export hid or doubled rows

**Found.** An independent tester (a model). A table took one file of the export of a rewritten table. The rewrite's inputs
were then left out as present, or after a wide rewrite went in a second time. And a copy that had taken both halves by
`export --where` refused those inputs for good.

**Cause.** A flag said whether the *export* was whole. What matters is what the table has taken.

**Fix.** The flag is gone. Each exported file has its place and the count among the files with that rewrite's rows, and the
table notes the places that have come, in any number of commits. A file of a wide rewrite lists only some inputs, so until
the rest have come it is compared with other files by bounds, whichever comes first.

**Test.** From `test_a_copy_that_took_both_halves_of_a_rewrite_takes_its_folder` on, in
tests/e2e/publish/test_exports_of_corrections.py.

**Cost and limits.** 17 bytes for each such input in a file's provenance. The count starts again if the source merges those
files between two exports, and the next commit that is given a whole export then completes it.

A second tester showed that a whole export did not list the inputs that were shared out to an output which had since left, so
those went in again. Every export now gives them to the outputs that it has (`test_a_wide_rewrite_that_lost_an_output_lists_every_input`).
