# A pin named `week` moved the pin `Week`

**Found.** As a lead, which a developer (a model) reproduced. With `Week` at version 1 and `week` at version 2, `--at Week` read version 2.

**Cause.** `fetch`, `status` and `unpin` kept the two apart, but `--at` ignores case and read them as one.
[An earlier fix](logins-share-pins.md) covered only the pins of two users.

**Fix.** A new pin that differs from another only in case is refused as `name_conflict`. Where both are already stored, they can still
be fetched into and removed, and the name is refused only for a table of which their newest versions differ.

**What failed.** We did not add the second fetch to the first pin. Someone who meant two pins would then lose both with one `unpin`.

**Cost.** A job that spells one pin in two ways must choose one. A query of a pin lists the pins once more for each table.

**Still open.** Two fetches that run at once can make both pins, as an independent tester (a model) found. The name is then refused
as for a stored pair. The check would have to move to where the pin is stored; that was not tried. No test shows it, since ours would
depend on timing.

**Test.** `test_a_pin_does_not_move_another_whose_name_differs_only_in_case` in tests/e2e/host/test_names_and_pins.py. No test in CI has two
such pins stored, since this release can't make them.
