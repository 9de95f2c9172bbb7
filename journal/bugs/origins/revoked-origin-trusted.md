# A revoked origin still got new files, and vouched for the latest

**Found.** An independent tester (a model) shut out one origin as the manual said. Publishers sent it 19 of 24 files,
and hosts that listened to it trusted it for a minute.

**Cause.** Publishers never asked for the list, and a host asked only the origin that had its heartbeat.

**Fix.** A command compares lists with most of up to seven origins before it does anything, and then every 4 s. A host
compares with another origin every 4 s. Our first try still sent two files of eight, on a connection from before the
news, so those are no longer reused.

**Test.** The first two tests in tests/e2e/net/test_revoked_origins.py.

**Cost and limits.** Up to seven handshakes for each command on a tier, and one every 4 s for each host. etcd still
keeps open connections until it is restarted. [Its unit now does that](etcd-keeps-revoked-connections.md).
