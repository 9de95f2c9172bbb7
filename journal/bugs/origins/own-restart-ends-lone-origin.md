# A lone origin's own restart ends it

**Found** by an independent tester (a model). A lone origin's large ledger and large catalog each have one bad byte, in
different old versions. It restarts itself, exits, and can't start again.

**Cause.** [The restart](large-ledger-took-two-restarts.md) sets the whole ledger aside before the catalog is checked. Before
that fix, such an origin served until someone restarted it.

**Open.**

**Test.** None.
