# A folder's replacement guesses what digits after a point mean

**Found** by an independent tester (a model). A folder with `t-9.27` gains `t-9.3`, and is published with `--replace`. The
new file goes first, and the command does not fail as `place_in_doubt`. `--after-point fraction` gives the other order.

**Cause.** `CheckOrderOfNames` leaves replaced files out of [the judgement](fractions-out-of-order.md), though new ones are
placed by them.

**Open.**

**Test.** An expected failure in tests/e2e/publish/test_open_points_in_names.py.
