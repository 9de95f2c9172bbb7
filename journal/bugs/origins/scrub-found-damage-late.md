# The scrub found damage late

**Found** by an independent tester (a model). A damaged copy stayed for 23.5 s under an interval of 15 s.

**Cause.** Each pass had a new random order, so a copy could be first in one and last in the next.

**Fix.** A process keeps one random order.

**Test.** `test_each_pass_of_the_scrub_keeps_the_order_of_the_last`.
