# Publishes failed just after origins or etcd had come back

**Found.** Our own tests failed now and then on a busy machine.

| What happened | Cause | Fix |
|---|---|---|
| `blobs_missing`, for a second after the three holders of a page had restarted | The committing origin skipped those that had missed its last ping. It pinged them only to word the error. | It pings them when a page is absent, and asks again. |
| "can't vouch for the catalog: it does not answer", though etcd answered a moment later | A publisher waited for the catalog only if it had first waited for origins. | It waits up to `origin_wait` for either. |
| A slow origin passed for down | A ping's 2 seconds included the handshake, and a ping that timed out closed its connection. Its failure also overruled later answers. | The handshake has 2 seconds of its own, and a ping counts only if nothing has been answered since it was sent. |

**Test.** The last two in tests/e2e/origin/test_origin_restarts.py, and `test_a_far_origin_whose_handshake_takes_a_while_is_not_down`
in tests/e2e/origin/test_sick_origins.py.

**Cost.** While the catalog is down for good, a publisher's command fails after 30 seconds and not 3. It prints the cause as it
begins to wait. A search for a page that no origin has takes up to 2 seconds more while an origin hangs.
