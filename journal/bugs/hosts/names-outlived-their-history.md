# Versions were compared by number, and only floors were checked

**Found by** independent testers (models), in five scripts.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore, a poll from a lost token skipped a row | `rows_since` and `changes_since` compared two numbers | `Lineage` proves descent from held roots, or asks an origin |
| Offline, a tag and a number gave a discarded version | Names were forgotten only if a floor was off the history, and named versions raise none | Before a host takes in a version, it asks about the newest that it knows |
| After a restart, a view answered for a table | The host knew only tables with floors | It starts from its stored roots |
| An origin that stalled for 2 s let a view answer | The question waited only 1 s | It waits as a head check does |
| The latest went back after `--at :start` | That raised no floor | It raises one |

Fetching every root between two versions would prove descent offline too, but a live table has thousands, and they
expire. So offline the host relies on the second fix: all roots that it holds under their numbers are of one history.

**Cost.** One more small request for a named version that the host has never read, if it knows another of that table,
and one for a poll across versions that it has not read. A latest query makes no more requests.

**Tests.** `tests/e2e/host/test_after_a_restore.py` and `test_views_and_silence.py`.
