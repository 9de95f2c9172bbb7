# A publish hung if its connection died behind a proxy

**Found.** The project's own records, and then an independent tester (a model).

**Cause.** An upload or a commit may rightly be silent for long, so it was watched only by pings. Those passed on other
connections.

**Fix.** The request has a random name, and each ping asks whether the origin is serving it. After 20 s of "no" without
a byte moving, the connection counts as closed and the request is sent again. A plain deadline would have cut off large
syncs and commits. An origin of 0.2.0 never says "no".

**Test.** `test_a_publish_goes_on_when_its_connection_dies_behind_a_proxy` in tests/e2e/origin/test_sick_origins.py.

**Cost and limits.** Two new headers. Such a publish loses about 30 s.
