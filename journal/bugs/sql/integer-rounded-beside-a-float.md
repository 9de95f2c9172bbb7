# An `UNPIVOT` rounded a volume to fit a `FLOAT` price

**Found.** An independent tester (a model) got 123456792 for 123456789, also from `UNION ALL` and `coalesce`. The manual says that only a cast rounds.

**Cause.** The engine's common type of an integer and a `FLOAT` is `FLOAT`.

**Fix.** A comparison of the two is made in `DOUBLE`. Where the integer is passed on as a value, one that would be rounded fails. To make `DOUBLE` the common type
would have turned each 0.1 of such a column into 0.10000000149, with no message.

**Cost.** A second tester (a model) showed that a filter on such a union's column no longer prunes the table of integers. Cast them to `FLOAT` for that.

We first refused a constant too, which stopped `least(px, 2147483647)`.

**Left.** A decimal beside a float, an integer in a compared row, an integer past 2^53 beside a `DOUBLE`, and the items of a list that is cast as a whole still take the float's digits. Few
decimals are exactly a float, so the same guard would refuse nearly all of those, and `px = 0.1` relies on that cast.

**Test.** tests/e2e/query/test_narrow_floats.py.
