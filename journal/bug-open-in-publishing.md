# Bugs that are still open in publishing

Independent testers (models) found these. Each has a test in `tests/e2e/test_open_publish.py` that is expected to fail.

| What happens | Why it is open |
|---|---|
| A `column=value` folder above a given folder, or above a nearer value, gets only a note | No rule can be right for both `publish t sym=A/raw/` and `publish t env=prod/lake/`: the commands, the files and the empty table can be the same but for those words, and the second is an ordinary home for a lake. A later `sym=B/raw/` does not decide it either, since `run=1/out/` and `run=2/out/` are an ordinary job. We refuse only a named file that would get no value at all. |
| A day that left a window under `--based-on` comes back only with `--allow-duplicates` | The option declares that the new files were made from the removed ones. A new day has just the bounds of an old one whose times and values a tool has set anew, and adding that again doubles rows. [Two attempts](bug-rewritten-input-left-out.md) to tell them apart did so. A window without `--based-on` needs no flag. |
| A file under the name of one that `--based-on` rewrote is refused if the table's first timestamp is not its clock, as with an expiry date | The new day has the first timestamp of the old rows and a later second one. So has a correction whose second timestamp is its time of loading, and taking that would double rows. `--allow-duplicates` decides. |
| A correction in `hour=09/` goes in beside the file of that name in `hour=9/` | A name is looked up under its columns' other names, but not under its values' other spellings, of which a number has dozens. The table's own folders would have to be listed. |
| A folder's publish mends only damage that the origin has met | Finding it means reading the whole table at each hourly run. Naming the file mends it. |
| The files of a staged list, or of a folder's publish with no news, outlast a drop or an expiry by `staging_grace` | No commit ends their leases. That needs a call by which a publisher ends another process's stage, and was not tried. Letting the sweep pass over them would free what a waiting list needs. |
| `--sort-by` refuses the Parquet project's `repeated_no_annotation.parquet` as `unreadable` | The cause was not looked for. No other of those test files is refused only when sorted. |
| A window that rolls over a file which was corrected under its name, and which the folder still has, keeps it with a note | It is [the same command](bug-removed-file-stays.md) as that correction run again, or a job that replaces a growing file. |
| A new day takes the old one's place if the table's first timestamp is an expiry, and the day lacks the latest one | It has [the bounds of a correction](bug-new-day-goes-first.md) with a later time of loading. |
| A folder's job is refused once a removed file has moved to another plain subfolder | 0.2.0 ran it. It is just like a file that was moved to its right folder in order to be published, which [was left out](bug-removal-without-its-replacement.md). |
| A job that always gives `--remove NAME` with its folder is refused if that file has never changed, or the version before its last change has expired | 0.2.0 ran it. It is just like a window that rolls over that file, which [kept it](bug-removed-file-stays.md). Naming the file decides. |
| A new day with a late row takes the old one's place if that had late rows too, and another feed closes later | Not tried. The old day's own late rows stretch the span that the new one is measured by. |
