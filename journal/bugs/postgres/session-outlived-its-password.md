# A removed user's open sessions went on

The manual admitted it. The passwords were read at each login, but a pool keeps its sessions for days. PostgreSQL does the same, but has
a command that ends them, and the port has none.

A session that came in by a password now reads that file for each request, and ends if its password is gone or changed, or the file is
bad. Checking only where the host is called would have left open cursors readable. It costs one read of a small file for each message
that parses, binds, describes or runs, over TCP only. An answer that has begun is finished.

Test: `test_a_session_ends_with_its_password` in tests/e2e/postgres/test_postgres_guests.py.
