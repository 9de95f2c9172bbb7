# The catalog

## Problem

Promise 6 says that a confirmed publish survives the loss of the catalog, and that every later query
sees it. The first half only needs commit records on origins. The second is harder: after etcd is
restored from a backup it answers with an old head, linearizably, and an origin that missed the later
commits has no reason to doubt it.

## Which store

etcd, through its JSON gateway, as the design proposed. It needs no client library, and we did not
try writing our own consensus. A head check through it took 2.6 ms at the median, against 0.17 ms for
a lone origin's SQLite, and with 16 clients one read served 8 checks (`python -m bench.tier`, on a
machine with a load of over 100). Both stores sit behind three calls (probe, scan, swap), so a lone
origin runs the same commit, recovery and sweep code as a tier.

## Noticing a restore

We looked at what etcd's replies show after `etcdctl snapshot restore` with the same flags:

| Moment | Cluster id | Term | Revision |
|---|---|---|---|
| At the backup | 2800266778945885495 | 2 | 3 |
| One commit later | the same | 2 | 4 |
| Restored | the same | 2 | 3 |
| Emptied | the same | 2 | 1 |

To an origin that last read at the backup, the restored catalog is identical. A generation key inside
the catalog would be restored with it. What a restore can't hide is that the members restarted. So an
origin keeps one connection, never lets the HTTP client reopen it silently, and calls its lifetime a
*session*. A new session, term or cluster id, a lower revision, or a table that went backwards all
start a check against the ledgers. A compare-and-set is sent only in the session that it read from.
Otherwise a commit paused across a restore could reuse the number of a confirmed version.

The alternative was to ask the record holders on every head check. It needs no detection, but puts
three more requests on the most frequent call. We did not build it.

## Three records or a majority

The check that this section describes was not enough. [The rule of recovery](recovery.md) replaced it.

The design has three commit records, placed like blobs. With stand-ins they can be on any three
origins, so a check must hear from all but two: with 20 origins and three down, any etcd election
would stop latest queries. Records are tiny, so every origin keeps them all and a commit waits for a
majority (and at least three). A check then needs 10 of 20, or 3 of 5. The price is that an origin
which restarts while most others are down vouches for nothing, even if the catalog is fine.

Witnesses read the record from the catalog instead of taking it from the committer, so a late message
can't plant a record of an abandoned history. The committer reads the catalog again after them, since a
restore in between would have been checked against ledgers that lacked the record.

`test_origins_that_missed_a_commit_do_not_vouch_for_a_restored_catalog` is the case above. With
the wait for ledgers taken out, it failed: both origins offered version 1.

## What failed

- Keeping hosts out of etcd by a name in the certificate: see [the transport](transport.md#what-failed).
- Reads timed out after 1 s, so that a paused leader fits in a host's 5 s (the longest pause in ten
  trials was 2.05 s). That can never reach a catalog more than 1 s away, so timeouts grew after six
  failures. The test without a majority then failed: questions waited for two long reads, and the
  publisher blamed the network. A watchdog now answers any question after 3 s.

## A catalog that slows down

A timeout of 1 s got round a paused member, but it also dropped the connection to a member that was
only slow. The next try then needed a handshake as well, so it timed out too, until the limit rose
after six failures. A longer timeout would have spent a host's 5 s on a paused member.

Now silence drops nothing. Each second of it starts a probe over a new connection to the next member,
and the first answer wins. If that is the old request's, the session goes on.

Five origins reached three members through `harness/proxy.py`. One client asked latest queries for
20 s from the jump, in one run of each case on a shared machine.

| New round trip | Refused before | Refused now | With a publisher, before | With a publisher, now |
|---|---|---|---|---|
| 1.2 s | 2 of 10 | 0 of 17 | 3 of 9, and 2 of 3 publishes failed | 0 of 10, and 0 of 2 |
| 2 s | 4 of 4 | 0 of 10 | 4 of 4, and 4 of 4 | 1 of 8, and 0 of 1 |
| 3 s | 4 of 4 | 0 of 7 | | |

The refusal that is left fits a commit: a read that finds one takes three round trips, which at 2 s
is more than a host may wait.
