# Names with fractions went out of order

**Found.** The changelog admitted it: `t-9.5` came before `t-9.25`, so ties went to another row.

**Cause.** Each side of the point was a number of its own.

**What failed.** We first took all such digits for fractions, and a tester (a model) showed `20270105.12` going before
`20270105.6`. We then took those that are unlike an hour or a minute. That misread the counters 5, 15, 25 and 0, 64, 128,
and the fractions `9.27` and `9.3`.

**Fix.** The names of a folder that differ only in their digits before the point are judged together. A needless leading
zero shows fractions, and a trailing one counters. Otherwise a reading counts if it alone gives three or more values in
equal steps. If nothing shows it, both orders are worked out. The command is refused if they differ for the files that it
places, and `--after-point` then says which. An export numbers such names, so that it is never in doubt.

A tester showed that the hours 18, 19 and 2 are equal steps too, so a fraction's step must be a multiple of 5. The same tester found
`2027-01-05` not taken for a date, and `t-9` after the counter `t-9.1`. Both are mended.

Another tester's times of day, such as `193045.25`, passed for dates. Asking for a real month left `193005.25`, and every month of
this century's first half is a time too. So six digits no longer show a counter: `202701.6` beside `202701.12` needs a zero, a third
step or the option. Eight digits must be a real month and day.

Naming the files in order would have needed no option, but a sync can't, and in a job it changes which gone files return.

**Cost.** A folder is sorted twice, and a refusal comes after the upload. Fractions of mixed widths with a trailing zero,
as in `9.10` beside `9.5`, are the very names of counters, and need the option. No rule on names can put those right, and to ask
would stop every `v1.9` beside a `v1.10`. They have an expected failure in test_open_points_in_names.py.

**Test.** src/base/name_order_test.cc and tests/e2e/publish/test_points_in_names.py.
