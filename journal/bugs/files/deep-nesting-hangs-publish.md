# A deeply nested column hung a publish

An independent tester (a model) found it. A list nested 40 deep never ended, since the engine's time doubles with each
level. A struct nested 70 deep was published, and then no Arrow reader could take it.

The schema is now checked before anything is decoded. The limits are 20 lists, which take about a second, and 62 levels,
at which a query was still read.

Test: `test_a_column_that_nests_too_deeply_is_refused_at_once`.
