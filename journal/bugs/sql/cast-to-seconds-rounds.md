# A cast to seconds rounded into the next day

**Found.** An independent tester (a model). Of ten trades in a day's last second, five fell in a bar of the next day.

**Cause.** The engine rounds casts to `TIMESTAMP_S` and `TIMESTAMP_MS`, and our casts of nanoseconds end in those. The
manual says that they drop digits.

**Fix.** The patch `cast-to-seconds` takes the floor in the one function that all of them use, for text and before 1970
too. The PostgreSQL port already refuses `timestamp(0)`, which would have to round.

**Cost.** A program that relied on the rounding gets other values. The oracle of the generated queries rounded too, and
now cuts first.

**Test.** The cases of that patch in tests/e2e/query/test_engine_patches.py.
