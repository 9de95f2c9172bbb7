# An origin cut an idle connection after 20 seconds

**Found.** CI: `test_four_thousand_idle_connections_stay_usable` failed once under ASan, with a broken pipe. With twelve copies
at once on a loaded machine, one connection of 96,000 was closed, 20.0 s after its handshake.

**Cause.** The server took any wake-up of an idle connection for the start of a request, and started the 20 s that a request's head
may take. But a wake-up can bring nothing to read: the event may be stale, or the record a change of TLS keys. A release build ends
that test within the 20 s, so only the slow builds could show it. A build that logged empty wake-ups had 3 in 92,000 connections,
and no failed handshake. Hosts connect again, so it cost them a handshake.

**Fix.** A connection is idle until a byte of a request has been read.

**What failed.** We first suspected a crash and the ten idle minutes. Another 144,000 connections showed nothing, so the 288,000 that
passed after the fix prove little by themselves.

**Cost.** Not measured. The same read is made one step earlier. After an empty wake-up a connection holds its small buffer.

**Test.** `AConnectionIsIdleUntilARequestsFirstByte` makes the empty wake-up with a change of keys. The test that found it is unchanged.
