# A drop took a wrong clock's date just after an origin came back

**Found.** CI, where `test_a_new_origin_with_a_wrong_clock_is_not_believed_while_another_is_down` failed now and then. A grace
of one second was to end in nine days.

**Cause.** An origin counts as up again as soon as any call to it succeeds, but its clock is known only from the next ping.
Until then one wrong clock tied with one right one, and a drop takes the later of a tie. A commit took its own origin's.

**Fix.** In a tie, a drop or a commit first pings the others.

**Test.** That one, in tests/e2e/origin/test_wrong_clocks.py, unchanged.

**Cost.** While the tie is real, each drop and commit waits for a ping, which is 2 seconds if an origin is silent.
