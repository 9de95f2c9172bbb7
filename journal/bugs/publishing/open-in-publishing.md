# Bugs that are still open in publishing

Independent testers (models) found these. Each has a test in `tests/e2e/publish/test_open_publish.py` that is expected to fail.

| What happens | Why it is open |
|---|---|
| A day that left a window under `--based-on` comes back only with `--allow-duplicates` | The option declares that the new files were made from the removed ones. A new day has just the bounds of an old one whose times and values a tool has set anew, and adding that again doubles rows. [Two attempts](rewritten-input-left-out.md) to tell them apart did so. A window without `--based-on` needs no flag. |
| A folder's publish mends only damage that the origin has met | Finding it means reading the whole table at each hourly run. Naming the file mends it. |
| The files of a staged list, or of a folder's publish with no news, outlast a drop or an expiry by `staging_grace` | No commit ends their leases. That needs a call by which a publisher ends another process's stage, and was not tried. Letting the sweep pass over them would free what a waiting list needs. |
| A `column=value` folder above the given one gives no column, with a note, if the files have nearer ones or the table exists, while all files have one value there | `sym=A/raw/day=5` is just like `env=prod/lake/day=5`, a common home for a lake. No row is wrong, and [a second value](second-value-above-is-lost.md) is refused. |
| A file under the name of one that `--based-on` rewrote is refused if the table has no column of times | An integer that is later may be a time, or the id of the load that corrects the file. `test_a_large_integer_is_not_taken_for_the_time` has the same bounds, and taking that file would double rows. |
| The merged export of another table is refused if its parts have this one's names and times | It is just like an export of this table after those files were corrected. |
| A folder's job is refused once a removed file has moved alone to another plain subfolder | [It is just like](moved-folder-stops-job.md) a new day's list with the bytes of a removed one. |
| A job that always gives `--remove NAME` with its folder must name that file once, if it is unchanged at the first run with a new file | [It is just like](window-keeps-corrected-file.md) the first step of a window whose folder still has the old day. |
| A correction under another name goes at the end if it shares no time with its file, and other rows lie between | It is just like a late day that comes while another is removed. Under the file's own name it keeps the place. |
| A publish that lost its token and was then undone fails as `retry_undone` when it is made again on purpose | Its retry is the same command in the same state, and [must not undo the undoing](retry-undoes-correction.md). |
| Without `--id`, so does the retry of `--remove DIR/` after an append to that folder | The job's next run is the same command, and must take the appended file out, which the retry must not. An exit of 0 would be wrong for one of them. |
| A new day takes the old one's place if its late rows go back over twice the window's length, and another feed closes later | [Bounds don't say](new-day-with-expiry-or-late-rows.md) where most rows are. Reading the times themselves was not tried. |
| If the first timestamp is an expiry, a new day that lacks the latest one takes the old day's place, and one under a name that `--based-on` freed is refused | It has the bounds of a corrected forecast that was loaded later. [An attempt](new-day-with-expiry-or-late-rows.md) doubled rows. |
| Without times, undoing a guarded correction from its folder is refused if some column has left its range | Any column may be the time. A window's step from `x = 1` to `x = 3` has the same commands and bounds, and undoing that must not bring the old day back. |
| A folder of exports is refused once the table has been replaced by an export of its own from between two deletions | The table no longer has that state of the file, so it is just like another table's export, [whose deletion may have been rolled back](rolled-back-deletion-missing-from-copy.md). Its test is in `tests/e2e/publish/test_exports_in_doubt.py`. |
| A window that removes two days keeps the second, if only the first has left its folder | The first counts as an older day, though the same command takes it out. Files that leave for good should not count. Not tried. |
| Undoing a correction from its folder leaves neither state after a `--replace-all` | Only a file's last arrival is noted. [A wider refusal](undone-correction-from-its-folder.md) stopped sound jobs, and was undone. |
