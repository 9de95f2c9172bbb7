# What a host still gets wrong

## No fix is possible

A host that loses its folder while the origins go back, and a pin whose name a tag has taken, are in
[the limits of hosts](../../limits-of-hosts.md).

## Open

tests/e2e/host/test_open_hosts.py has tests that are expected to fail.

- **If answers that have begun outgrow `memory_limit` together, one is cut,** since [it can't be run again](rerun-crowded-out-again.md).
- **A view is refused at a time between two tables of its name.** The catalog would have to date every drop, and not just the last.
- **etcd keeps a revoked origin's open connections** if it is run [without our unit](../origins/etcd-keeps-revoked-connections.md).

## Limits that we keep

**A proven filter's column is not fetched past the fetch limit**, so a narrower query may be refused offline. No fix keeps
both promises. A narrower query may cut the range in any row group, so every chunk of that column must be held, and the
case is that these pass the limit. The host must then break the limit, or refuse a query that fits it and that 0.2.0
answers. Fetching as much as the limit leaves would serve few
cuts. `lacuna fetch` counts the column, and so is refused or complete.

**Offline on a full host, a pinned query's spill evicts what is not pinned.** The room must come from somewhere. Refusing the query
breaks the pin, passing the budget breaks that, and keeping half of every budget free would halve every mirror.

A younger fill that fits can take room while an older one waits. We keep that, or small queries would queue behind a large
one. The older takes the room back after 5 seconds, as the manual says.

Encryption on disk, a new authority, a newer etcd, a bound on the host's threads and the
speed of peers are features or matters of speed.
