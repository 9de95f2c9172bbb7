# Tests that assumed who wins a race

**Found by** CI, and by runs under the sanitizers on a busy machine. In each case the test was wrong.

| Test | Cause | Fix | Forced by |
|---|---|---|---|
| `test_rows_that_a_worker_sent_before_it_was_killed_for_memory_begin_no_answer` | Its worker had to be the largest, and held 151 to 161 MB beside rivals of 153. When a rival was killed, the rest fitted. | The one rival grows only once its answer has begun, so it is spared at any size. | Stopping the worker after its first rows: 9 runs of 12 failed |
| `test_a_snapshot_is_of_one_moment` | It ran three programs while it held a reply, for which a host waits 5 s. | It stages its commits beforehand. | Not forced |
| Those of test_uploads_are_passed_on.py | The publisher tries a stand-in beside any link below 25 MB/s. The tests took such a trial for a link, though only a file's owners are named. A trial could also overtake the upload that they held. | They compute the owners from the file's id, and hold every upload. | Links of 4 to 30 MB/s: 5 runs of 48 failed |
| `test_the_latest_is_fetched_beside_a_pin_of_an_expired_version`, an expected failure | A fill starts before the host has asked whether a version has expired, and the query runs up to five times. If the chunks came first, it was answered: in about 4 tries of 10. | The chunks are held back until the query ends, or for 10 s. | Three cores |
| `test_pinned_changes_across_a_resort_outlast_their_versions`, likewise | For the same reason, only its first few tries were refused. | It allows no fetch, which a complete pin must not need. | Not forced |

## What failed

We first blamed the last two on the host's short wait for the answer about expiry, and made each try 30 times. Counting the outcome of
every try showed the real cause. So a query that is refused as `version_expired` may have fetched chunks that the origins still have, and
may be answered when it is repeated. Such an answer is right.

`test_the_site_goes_on_when_its_keeper_and_only_holder_fails[pause]` failed once at a low priority. We suspected that one stall strikes a
holder from the index for an hour. But after stalls of up to 700 ms, the site served its fills again in 20 runs of 20. A host that never
answers within 100 ms is passed over by design, so nothing was changed.
