# A time from the log named the version before

An independent tester (a model) showed this caveat of the manual. `log` cut times to the second, and commits are dated
to the millisecond. `log` and `tables` now print milliseconds. Their JSON keeps `time` as it was for programs that parse
it, beside the exact `time_ms`.

Test: `test_a_time_from_the_log_names_the_version_beside_it`.
