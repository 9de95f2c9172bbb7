# Smaller promises of a host

**Found by** independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| Chunked requests, listings and long follows passed `memory_limit` | Nothing counted them in time | The first two reserve before they grow, and followed SQL has a limit |
| A query was answered from t@1 after `watch` had printed t@2 | A watch bound only later queries | It counts as an answer, and waits for holds as one does. A subscription raises the floor for later queries. |
| The 257th table was not followed | Notices went by the alphabet | Tables that users asked for come first, and equals take turns |
| A pin whose first fetch was killed was listed as complete | It had chunks and no version | That counts as incomplete |
| A bucket's outage dropped the chunks that were to be fetched later | It did not count as an error that may pass | It does |
| Offline, `files` was refused after a `schema` | It took the newest root, whose pages were not held | It takes the newest whose list is held |

**Cost.** A watch can make a slow query run again. Each update of a subscription syncs the floor's two copies.

**Test.** `tests/e2e/host/test_hosts_under_strain.py`.
