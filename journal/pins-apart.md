# Pins apart from the presence database

Seed 80105 of [the history checker](history-checker.md) lost a pin that was confirmed after `presence.db` had been
damaged, and before the host met the damage. The loss of older pins was documented, but it had the same cause: the user's
own data lay in a cache, which is thrown away at the first sign of damage.

| Option | Against it |
|---|---|
| Check the whole database before confirming a pin | It takes as long as the database is large, and older pins still go |
| Copy the pins out of the damaged database | They may be what is damaged, and SQLite has no checksum that would say so |
| A second SQLite database | One copy, again with no checksum |
| Files, with the tables kept as an index | Two truths to reconcile, since a flipped bit in the index would unpin a chunk |
| **Two checksummed copies, as for the version floor, and all pins in memory** | Each change writes all pins twice |

A pin keeps 8 bytes of each hash. A terabyte of pinned chunks is then 14 MB, and among the table's 72 million chunks the
odds that any other is kept by mistake are about 1 in 140,000. The floor's way of writing its copies became `TwinFile`,
which both use.

Earlier pins move at startup: both copies are written first, and then the rows are deleted. A crash between the two leaves
the pins in both places, and they are merged again. The power-cut simulator cuts that move, pins and unpins, and looks for
the pins with the database deleted.

Seed 80105 then passed, with 322 faults, and no damage to the database excused any of its 633 reads of a pin.

A pin's chunks come back when a query or a `fetch` needs them, as after damage to a sparse file. The host does not fetch
them by itself.
