# Names with fractions went out of order

**Found.** The changelog admitted it: `t-9.5` came before `t-9.25`, so ties went to another row.

**Cause.** Each side of the point was a number of its own.

**Fix.** Digits after a single point are a fraction. Two signs keep versions, dates and counters in order: a second
point, and a name such as `1.10` among others of a free width, which no printed fraction ends like. `1.8` and `1.11`
with neither sign are read as the numbers that they spell.

**Cost.** None. A table keeps the order in which its files came.

**Test.** src/base/name_order_test.cc, and the last test of tests/e2e/publish/test_publish_places.py.
