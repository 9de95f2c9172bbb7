# Races in the tests of hosts, and how we looked for them

A test that fails once in hundreds of runs hardly shows in a loop, so we made bad timing common. A preloaded library put random
threads to sleep where they wake, unlock or sync. A plugin put the test itself to sleep between its lines. Neither costs processor time.

| Trial | Runs | Failed by timing |
|---|--:|--:|
| End-to-end, with stalls of up to 200 ms | 648 | 0 |
| End-to-end, with stalls of up to 600 ms | 279 | 1 |
| End-to-end, with sleeps of up to 5.5 s between lines | 1,305 | 10 |
| Unit tests, with stalls of up to 150 ms | 8,394 | 0 |
| Unit tests, with stalls of up to 700 ms | 2,541 | 2 |

Each of the 23 fuzzers also ran for three minutes, and found nothing.

## Mended

| Race | Odds | Fix |
|---|---|---|
| When a head check is 100 ms late, the host asks what is announced. That question named no columns, so the host read the footers afterwards. | 4 runs of 15 with stalls of up to 500 ms, and 0 of 24 after the fix | It names them. We first blamed a hedged read, until a count of metadata reads showed otherwise. |
| Two tests took any extra bytes for metadata, but a host asks for chunks again after 200 ms of silence | Seen once, under ASan | They require no read of metadata at all. The bound on bytes now holds only for a query that ends within 200 ms. |
| A test knew its query's worker as the new one, but an earlier query may have given its own back | Seen only with seconds of sleep | It finds the worker by the SQL |
| A worker may close a descriptor while a test lists them | Found by reading | The test passes over those |
| Another test may take the port of a mock origin that was killed | Found by reading | The mock binds it again |
| A new hard link to a library changed the build's id, so a restarted host dropped its partials | Whenever an environment is made between two starts | Such a file goes by its times of birth and modification |

## Left

- `ReadGoesRoundTwoOriginsThatAreDeadPausedOrCrawling` timed out in 1 run of 24 with stalls of up to 400 ms. From the code, we suspect
  that a stall gives the healthy origin a low rating, which keeps it from a trial for 30 s. `Lanes::Measure` discounts the
  node's own stalls from a silence, but not from a rate.
- `OurOwnSlowLinkCausesNoDuplicateTransfer` passed its bound by 983 bytes once, with stalls of up to 700 ms.
- Seven tests must act within a window, and fail if pytest itself stands still for about a second or more. They catch a running
  query or a spill, or hold a reply for less than a timeout, in `test_accepting_history.py`, `test_names_and_pins.py`,
  `test_spilling.py`, `test_host_versions.py` and `test_version_names.py`.
