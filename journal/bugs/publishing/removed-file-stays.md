# A removed file went straight back in from its folder

**Found.** An independent tester (a model). `publish lake --remove 1.parquet` with a rewrite, a correction or a new day
beside `1.parquet` kept that file, and so doubled rows. A second rewrite brought the first one's inputs back from the
folder.

**Cause.** A file that was only found in a folder counted as the replacement of the one that the command removed. An
input came back when its output left, unless a new file was near it and the command had no `--based-on`.

**Fix.** Beside a new file both are refused as `rows_in_doubt`, unless the rows of a rewrite add up. Leaving the file
out would have lost a day whenever a correction was run again. It goes back in, with a note, if the command gives
it another order or encoding, or if [a job replaces it at every run](window-keeps-corrected-file.md). At
first any change to the stored file was cause enough, and a second tester got erased rows back that way.

**Test.** The tests from `test_a_removed_file_that_the_folder_still_has_does_not_stay_unseen` on, in
tests/e2e/publish/test_removed_files.py.

**Cost and limits.** Undoing a rewrite from a folder that also has a new file takes two commands.

The same tester saw a removed file come back in a job with `--allow-duplicates`, if another file had its bytes. The
search for those bytes stopped at that other file. The file's own fate now comes first:
`test_one_of_two_equal_files_stays_out_of_a_job_that_allows_duplicates`.
