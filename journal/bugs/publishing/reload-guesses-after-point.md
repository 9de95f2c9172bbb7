# A folder's replacement guesses what digits after a point mean

**Found** by an independent tester (a model). A folder with `t-9.27` gains `t-9.3`, and is published with `--replace`. The
new file goes first, and the command does not fail as `place_in_doubt`. `--after-point fraction` gives the other order.

**Cause.** `CheckOrderOfNames` leaves replaced files out of [the judgement](fractions-out-of-order.md), though new ones are
placed by them.

**Fix.** In a command that takes files out, each new file must have the same neighbours under both readings. Judging the
replaced files together with the new ones would not do. It would refuse a reload of unchanged names, and it would miss a file that stays:
`9.3` is listed next to `open` only if it comes after `9.27`.

**Cost.** A folder whose names have two orders is judged once more. A neighbour may differ where the place would not, and the
command then needs `--after-point` too.

**Test.** `test_a_reload_does_not_guess_the_place_of_a_new_file` and the next, in tests/e2e/publish/test_points_in_names.py.
