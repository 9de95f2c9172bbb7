# Which etcd

## The problem

The archive ships etcd 3.4.16, from 2021. Some later versions can give a stale read after a pause
([etcd's report](https://github.com/etcd-io/etcd/issues/20418)), and a stale read of the catalog is an old version given
as the latest.

By etcd's table of robustness findings, the fault came with 3.4.20 and 3.5.0. By its changelogs, it is fixed in 3.4.42,
3.5.28 and 3.6.9. A member repeated a read's question to the leader under the same id. 3.4.16 does not repeat it.

## What can be had

| Source | Version | Verdict |
|---|---|---|
| conda-forge | 3.4.16 | Sound, pinned, and the same on any Linux |
| Debian 12 | 3.4.23 | Has the fault |
| Debian 13 | 3.5.16 | Has the fault |
| Debian testing | 3.5.30 | Sound, and needs only glibc 2.34. But testing keeps only its newest upload, so a pin would break the build without notice, and the build would need Debian. |
| etcd's own source or programs | Newer | Neither Go modules nor its releases can be reached from where we build |

So the archive keeps 3.4.16, which is a miss: it lacks five years of other fixes. Shipping 3.5 only from `make package` was
rejected too. `make install` would then put 3.4 over it, which can't open 3.5's data, and the tests would not run on what
is shipped. Look again when a sound version reaches conda-forge or a stable Debian.

An operator can run a newer one by setting `ETCD` in the unit, which survives our upgrades. With Debian's 3.5.30 we stepped
three members from 3.4.16's data, one at a time between publishes, and nothing had to be put back from the ledgers. The 21
tests of the catalog, of etcd's limits and of sick machines passed on it too. The step is a test, which runs where
`NEWER_ETCD` names a program.

## Refusing the others

Before an origin trusts a new session, it already reads that member's metrics, to learn which process it is. The version is
on the same page, so the check costs no round trip. A refused member gets no read that is believed, and the next is tried,
so one such member costs nothing and three stop the tier with a message that names the version to install. A warning would
have left a wrong answer possible. We checked this with Debian's 3.5.16, and the tests do with a copy of 3.4.16 whose
version text is changed.
