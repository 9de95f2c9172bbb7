# What a host still gets wrong

tests/e2e/host/test_open_hosts.py has tests that are expected to fail, for all but the order of fills.

- **A host that loses its data folder, while the origins go back,** gives the older version as the latest. The only two
  records of the newer one are then gone, so the host is in the state of a new host of an honest tier, which must answer.
  A third copy of the floor outside the folder would narrow this, but a host has no other place that it may write to.
- **An offline host answers from a pin whose name a tag has since taken.** It can't know of the tag, and refusing every
  such name offline would make pins useless. Separate names for pins and tags would end it, and break every `--at NAME`.
  A host now asks for such tags as it starts and every five minutes, and not only when the pin is read.
- **If answers that have begun outgrow `memory_limit` together, one is cut,** since [it can't be run again](rerun-crowded-out-again.md).
- **A view in a dropped table's place is refused at [some times after the drop](time-before-drop-reads-view.md).**
- **etcd keeps a revoked origin's open connections** if it is run [without our unit](../origins/etcd-keeps-revoked-connections.md).

**A proven filter's column is not fetched past the fetch limit**, so a narrower query may be refused offline. No fix keeps
both promises. A narrower query may cut the range in any row group, so every chunk of that column must be held, and the
case is that these pass the limit. The host must then break the limit, or refuse a query that fits it and that 0.2.0
answers. Fetching as much as the limit leaves would pass the test, whose cut is in the first row group, and few other
cuts. `lacuna fetch` counts the column, and so is refused or complete.

A younger fill that fits can take room while an older one waits. We keep that, or small queries would queue behind a large
one. The older takes the room back after 5 seconds, as the manual says.

Encryption on disk, a new authority, a newer etcd, confinement without Landlock, a bound on the host's threads and the
speed of peers are features or matters of speed.
