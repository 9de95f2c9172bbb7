# A publish beside a full origin did not wait for stalled ones

**Found** by an independent reader (a model), in 1 run of 10 of `test_an_origin_with_a_full_disk_is_replaced_and_named_at_any_link`, with five
clusters on two cores. The publish failed with "3 copies are needed, and only 2 of the origins can take one".

**Cause,** by reading. Two links were given up after 1.5 s, though there was only one stand-in. The error then had the full disk's reason, for
which a publisher does not try again.

**Open.** `TooFew` could give `too_few_origins` if those that timed out would make up the copies. Pausing origins did not repeat it in five
tries, so there is no test, and we changed nothing.
