# Names with fractions went out of order

**Found.** The changelog admitted it: `t-9.5` came before `t-9.25`, so ties went to another row.

**Cause.** Each side of the point was a number of its own.

**Fix, in part.** Digits after a single point are a fraction if one of them is unlike an hour, a month or a minute, none
is a multiple of ten, and no date comes before. We first took all others for fractions too, and a tester (a model)
showed `20270105.12` going before `20270105.6`. `9.3` and `9.27` can be either, and stay counters. Refusing such a
folder was not built.

**Cost.** None. A table keeps the order in which its files came.

**Test.** src/base/name_order_test.cc, and the last test of tests/e2e/publish/test_publish_places.py.
