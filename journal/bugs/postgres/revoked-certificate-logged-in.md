# A revoked certificate logged in

An independent tester (a model) found it. The port had no list of revocations. A file beside `--client-ca` would miss
those that the host hears of from the origins. So the port names the certificate in each query, and the host refuses it,
which ends open sessions' reading too. A login by certificate costs one more query.

Test: tests/e2e/postgres/test_postgres_guests.py.
