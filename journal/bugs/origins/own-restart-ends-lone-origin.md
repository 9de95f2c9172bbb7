# A lone origin's own restart ends it

**Found** by an independent tester (a model). A lone origin's large ledger and large catalog each have one bad byte, in
different old versions. It restarts itself, exits, and can't start again.

**Cause.** [The restart](large-ledger-took-two-restarts.md) sets the whole ledger aside before the catalog is checked. Before
that fix, such an origin served until someone restarted it.

**Fix.** It restarts itself only once the other database has passed its whole check. If both fail, it goes on serving, and logs
that its tables must be backed up before it stops.

**Cost.** The restart comes up to one check later.

**Left.** Nothing joins the sound records of two damaged databases, so an operator's restart still ends that origin.

**Test.** The last in tests/e2e/origin/test_large_ledgers.py.
