# One of three origins dropped its copies as it retired

**Found.** An independent tester (a model).

**Cause.** It waited for as many copies as there were active origins, which was two.

**Fix.** It keeps them while fewer than three are active, unless the whole tier is smaller. Refusing the command was
rejected, since retiring first and adding the successor next is an ordinary order.

**Test.** `test_one_of_three_origins_keeps_its_copies_until_a_successor_has_them` in tests/e2e/origin/test_tier_repair.py.

**Cost and limits.** An origin that leaves a tier of three for good never shows as retired, and is stopped and
forgotten. Publishes meanwhile get two copies, as the command warns.
