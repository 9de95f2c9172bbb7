# A user over TCP read the private views of the port's owner

An independent tester (a model) found it. The host knows a caller by its Unix user, which for every session is the
port's. The port now marks a guest's queries, and the host gives those only the team's definitions, also by hash. Making
the guest a user in all respects would have taken its queries out of the owner's `ps`.

Test: tests/e2e/postgres/test_postgres_guests.py.
