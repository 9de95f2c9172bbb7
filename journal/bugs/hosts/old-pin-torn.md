# A pin of 0.1.2 could show half of a commit

**Found.** We knew of it, and an independent tester (a model) showed it across an upgrade.

**Cause.** 0.1.2 kept no record of partners, or of which tables were fetched together, so its newest versions were all
taken for one fetch.

**Fix.** A host that is online asks for the partners of such versions, as it starts and when the pin is read, and keeps
them. They then count for more than a record that was made without them.

**Test.** `test_a_pin_that_knew_no_partners_learns_that_it_has_half_a_commit` in tests/e2e/host/test_names_and_pins.py. It
makes the same record with an offline fetch. We did not run 0.1.2 itself.

**Cost and limits.** Half of a commit that was pinned on purpose while offline is refused too, until it is fetched again
online. A host that has never been online since its upgrade can't know.
