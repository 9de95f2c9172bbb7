# etcd kept a revoked origin's open connections

**Found.** An independent tester (a model). Whoever had the origin's key could write to the catalog until etcd was restarted.

**Cause.** etcd checks its revocation list only in a handshake. It has no limit on a connection's age, and its gateway, which
origins use, does not pass on a certificate's name to its users and roles.

**Fix.** `lacuna-catalog.service` kills etcd within a second of a change to `revoked.pem`, and systemd starts it again.

**Test.** `test_the_catalogs_unit_ends_a_revoked_origins_open_connection` in tests/e2e/project/test_deploy.py runs the unit's command.

**Cost and limits.** Copying a new list to a member restarts it, whoever was revoked. An etcd that is started in another way
is as before. That is etcd's to fix, and so a limit: the connection is between etcd and whoever has the key, and etcd has
no call with which another client could list or close it.
