# A late or failed request changed newer data

**Found.** An independent tester (a model) paused an origin under an `expire`, and held a `drop` and a commit in a
proxy. Each took effect after its command had ended, some after it had said that it failed.

**Cause.** Requests stated a rule and not the state that they saw. Any conflict ended the doubt about an earlier try,
even one that can pass. A failed sync of the catalog counted as no change.

**Fix.** An expiry names the versions of its own dry run, a drop its head, a tag and a change of standing their
revisions, and `accept-history` the time that it saw. Only conflicts that last for good end a doubt, and any failed
write is an unknown outcome. Our first fix changed nothing in the proxy's case, because the HTTP client sends a request
again by itself when a pooled connection dies. It now reports that.

**Test.** tests/e2e/origin/test_late_requests.py.

**Cost and limits.** Each of those commands makes one more round trip. Publishers of 0.2.0 send no guards.
