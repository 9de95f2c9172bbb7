# Bugs that are still open in publishing

Independent testers (models) found these. Each has a test in `tests/e2e/test_open_publish.py` that is expected to fail.

| What happens | Why it is open |
|---|---|
| A `column=value` folder above a given folder, or above a nearer value, gets only a note | `sym=A/raw/` and `env=prod/lake/` look the same, and the second is an ordinary home for a lake. We refuse only a named file that would get no value at all. |
| A correction with another name, and times that the removed file lacks, goes at the end | The command and the files are just those of a late day that comes while an old one leaves, which must go at the end. |
| A folder's publish mends only damage that the origin has met | Finding it means reading the whole table at each hourly run. Naming the file mends it. |
| The files of a staged list, or of a folder's publish with no news, outlast a drop or an expiry by `staging_grace` | No commit ends their leases. That needs a call by which a publisher ends another process's stage, and was not tried. Letting the sweep pass over them would free what a waiting list needs. |
| `tag NAME TABLE` is refused if it is run again after another commit | Nothing records whether the first run was confirmed, and a success would hide a name that was used twice. The message names the tagged version. |
