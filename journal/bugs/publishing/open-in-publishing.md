# Bugs that are still open in publishing

Independent testers (models) found these. Each has a test in `tests/e2e/publish/test_open_publish.py` that is expected to fail.

| What happens | Why it is open |
|---|---|
| A folder's publish mends only damage that the origin has met | Finding it means reading the whole table at each hourly run. Naming the file mends it. |
| The files of a staged list, or of a folder's publish with no news, outlast a drop or an expiry by `staging_grace` | No commit ends their leases. That needs a call by which a publisher ends another process's stage, and was not tried. Letting the sweep pass over them would free what a waiting list needs. Committing under the list's own stage would let one of two runs of `commit` end the other's leases. |
| The original of a lost file that 0.3.0 re-encoded is refused until it replaces that file | The same bytes would need the old rule of encoding, kept for good. The refusal names the way on. |

These were looked into, and no fix was built. Their expected failures are in `test_open_jobs.py` and `test_open_live_merges.py`.

| What happens | Why it is open |
|---|---|
| A merged file that is exported and renamed gives its new name as `_file` | Only its footer lists the parts. A host would have to fetch every footer whole, or the entry would need a flag that earlier publishers drop. And the copy's commands know the file only by the new name. |
| A sort or a deletion makes pandas' categories unordered, with a note | The order is that of the dictionary. To keep that would keep a deleted value in the file. A sort would also give other bytes than 0.4.0's, so its lost files could not be mended from their originals. |
| An interrupted command of 0.4.0 is not known as a retry by 0.5.0, if its folder is now listed in another order (`q-1`, `q-1.1`) | Its receipt goes by the names in order, so the old order would have to be kept for it. With `--id` it is known. |
| A column named `__lacuna_part` stops merges | Every host and publisher knows a merged file by that last column, so another name is a new format |
| `rollback` fails beside steady commits, and `--if-latest` after a merge | A rollback that landed took out confirmed rows. To keep them it would have to undo some commits and not others. `--if-latest` promises to fail at any commit. |

The list also had 13 cases in which `publish` could not tell what a removal beside files meant, or where a file went. The
command [now says so](../../publish-rules.md), or is asked.
