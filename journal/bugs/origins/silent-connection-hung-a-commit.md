# A silent connection between origins hung a commit

**Found** by an independent tester (a model). A firewall forgot the idle connection on which one origin had asked
another to fetch copies, and the commit hung. One that went silent while it passed a small file on cost a publish 30 s.

**Cause.** Pings went on over other connections, and nothing else bounded the first wait below an hour. The second had
the default limit.

**Fix.** An origin names such a call and asks each second whether it is still being served, as publishers do. A copy
along a chain gives up after 5 s of silence, and the publisher then takes another way.

**Test.** tests/e2e/origin/test_silent_connections.py.
