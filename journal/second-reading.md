# A second reading of changed tests and caveats

A fix may not loosen a test or weaken a promise. A model that wrote none of these changes read each one, and ran the old
form of the test on the new program (3c4d17b8), and where it mattered on 0.2.0.

## Tests

| Test | What changed | Verdict |
|---|---|---|
| `test_a_job_may_replace_a_file_that_has_not_changed_this_time` | Lost the oldest file under a name with a number | It hid a refusal of a job that 0.2.0 took. A window's step past a corrected day is the same command on the same files, so Lacuna asks once. The case is back, expected to fail. |
| `test_a_removal_that_the_folder_undoes_gets_a_note` | Removes the second day and not the first | Right. 0.2.0 kept that day in silence. `test_a_quiet_night_keeps_no_old_day` has the four lost cases. |
| `test_a_second_value_above_the_given_folders_is_not_lost`, `test_a_job_is_asked_once_about_the_folders_of_its_runs` | The first publish has `--base`, or follows a plain file | Right for `sym=A/raw`, whose value 0.2.0 dropped. But it hid that a new table's `run=1/out` is refused too, which 0.2.0's manual allowed. That case is back, expected to fail. |
| `test_each_group_gets_its_own_rows_in_order` | The filter moved from `string_agg` to `list` | Weaker, since the filtered `string_agg` now takes the hash table, which nothing checked. It hid no bug, and both forms run again. |
| `test_a_guarded_correction_can_be_retried_once_its_basis_has_expired` | Lost a correction that keeps its name and has printed its token | Weaker. It hid no bug, and is back as `test_so_can_one_that_kept_its_name_and_printed_its_token`. |
| `test_every_way_to_list_the_tables_shows_the_views` | Expects the origin's tables, and not just `t` | As strict. It still compares the whole list, and other tests share its cluster. |
| Two tests of an expiry column | Expected to fail again | Right. Their fix doubled rows and was undone. They kept their assertions, and the README lists both bugs. |
| `test_undoing_a_correction_from_a_folder_leaves_no_gap` | Its new file left the third partition, `v=Z` | Weaker. It hid no bug, and the case is back. |
| `test_upkeep_does_not_stop_a_window_for_another_feeds_removed_file` | Gained a compaction | Another case, not a weaker one. Both run now. |

## Tests that changed after 3c4d17b8

Each test that was changed or removed up to a72b0f06 was run in its old form on the new program. All passed but these.

| Test | What changed | Verdict |
|---|---|---|
| `test_cases_that_duckdbs_rewrites_or_naive_bounds_get_wrong` | Lost `round(x, -1) = 0` | Right. Its oracle rounded infinity and NaN to 0. The case is back, and expects no row. |
| `test_a_table_in_an_argument_is_refused_if_the_macro_passes_on_a_cte_of_its_name` | Removed | Right. Its query is now answered, and a case checks the value. |
| A job that closes `open.parquet` beside a late row, and one without times that overwrites `current/` | Two open bugs became tests that assert the refusal | The new tests are right for the way on, but the jobs are still refused. Both are back, expected to fail. |
| `test_a_drop_that_its_own_machine_undid_can_be_made_again` | Now asserts that the drop is refused | Right. After an interrupted drop and an undo, the same command may be a retry, which would drop the rescued table. The README lists the refusal. |

## Tests that changed after a72b0f06

| Test | What changed | Verdict |
|---|---|---|
| `quantile(size, 0.1 ORDER BY size % 7 DESC)` | An answer became a refusal | As strict. The old value was one of two readings: 0.2.0 gave 1, and 400 for `quantile_disc`. It also answered `size::DOUBLE` ordered by `size DESC` as meant, which is now refused. |
| `* REPLACE` over two tables with one column name | Expected to fail for a while | The old case was right. It is back unchanged, beside the overlay that its first fix broke. |
| `test_a_job_may_close_its_open_file_though_an_expiry_comes_first` | Expected to fail | The old test was right, and 0.2.0 took the job. Its fix put old rows beside a correction, so undoing it was right. It keeps its assertion, though any exception now satisfies it. |
| Three tests of a window beside another feed's removed file | Replaced in 39dfd6a0 by a test of a refusal | The old tests were right, and 0.2.0 takes that window. They are back unchanged. See below. |
| `test_logins_that_differ_only_in_case_share_no_pin` | Fetches into `Bob/week`, not `Bob/Week` | Right. The old fetch moved another pin. The next test asserts its refusal, and that the pin stays. |
| `test_a_sync_spreads_too` | One more sync before the pause | Right. It ends a race in the setup, and keeps its assertions and its hold. |
| Undoing a correction beside its original, and a weekday without times | Passed for a while, and are expected to fail again | Their fixes were undone. They have their first assertions, and the tests of those fixes went with them. |
| A second drop's grace, a time before a drop, two folder jobs | Expected failures became tests | Stricter. Each names its error, where any failure used to do. |
| `test_a_copy_stays_out_beside_a_correction_that_moves_the_times_on` | Passed for a while, and is expected to fail again | Right. Its fix refused sound jobs at every run, and was undone. It has its first assertion, and the README lists the bug. The test of that fix's refusal went with it. |
| `test_replace_gives_another_tables_column_a_name_of_its_own` | Expects `q.px`, not `px_2` | As strict. The old name could hide a query's own column, which a new case checks. |
| `make_time(1, 2, sec => 3)` on the port | Names all three arguments | Another case. It drops the mixed form there, which `date_diff` still covers in Lacuna's SQL. |
| `test_a_pins_own_files_do_not_keep_every_copy_of_a_chunk` | A second case, and half the allowance | Stricter, and still expected to fail. |
| CI may skip SeaweedFS | Allowed together with those tests, in a41d96d3 | No older test can skip by it. Only `make seaweed-check` runs them. |

**The trade in 39dfd6a0 was right for the history that its tests had.** Undoing a correction from its folder loses a day, with
exit 0, on 0.2.0 too. A sound window has the same history, and a refusal that changes nothing is the lesser harm. The fix was
undone in 2e6a77bf, after a tester found that it also stopped plain windows, which this reading did not repeat. So the loss is
open again. One refusal of a job that 0.2.0 took remains: an unchanged day after a gap.

### Do the new tests fail without their fixes?

The cases that were added after 7467c239 were run on that commit's program and Python package, with each SQL case alone.
Each test of a fix has a case that fails without it. These passed there:

- Controls, which ask that a right answer stays. So did some variants of a fault: four of `wide-spaces`, the first `PIVOT`,
  the recursive `WITH`, the overflowing dictionary outside a struct, the first store's quiet night, a `PIVOT` on a `numeric`, and `timedelta64(2**62, "10ms")`.
- Tests of earlier fixes: a removal whose head is freed, a tag's state folder, and a sort on a full disk.
- Tests of bugs that the later fixes brought, such as `test_an_undo_that_was_refused_does_not_stop_a_later_one`. They fail on b2e6eb7e.
  `test_another_stores_new_file_is_no_sign_that_numbers_wrap` is of that kind, but was not run there.
- `test_a_view_stands_for_a_freed_table_at_a_time_in_its_grace`, which is now expected to fail. 0.2.0 passes it too, so that refusal is new.

## Caveats

| The manual now says | 0.2.0 | Is a promise weaker? |
|---|---|---|
| The conditions of a `WHERE` run in any order | Of six guarded conditions it failed two, and we fail one of those | No. No order was promised. |
| A subquery in an expression, or a window, reorders rows | The same, though its manual excepted only joins, aggregates and `IN` lists | **Yes, for windows.** `IN` and `EXISTS` are joins. ASOF ties were right behind each of five subqueries. |
| A synced column stays out if it takes a dropped one's name | The same | No. A drop was promised to hold for later files, and `--add-column` brings the values. |
| `rows_since` fails as `rows_mixed` after a rollback past a merge and a deletion | It repeated files that had not changed | **Yes.** A refusal replaced a wrong answer, but the restored file was promised. |
| A large answer may wait ten seconds, and a query that was killed for memory may wait over a minute | It cut such answers, and refused such queries | **Yes, in time.** The minute was promised. To keep it would mean refusing a query that fits, and `--timeout` still ends the wait. |

The first two that are weaker have tests that are expected to fail. They are in `tests/e2e/publish/test_open_promises.py`, with those
from the tables above. No fix of these two was tried. A window would need a second sort of its rows, and `rows_since` a count for each part of a merged file.

## Racks and sites, stated publishes, and snapshots as values

The reader is a model that wrote none of this work. It read the changes to tests, checker rules and promises from `0e5dcde` to
`9752e260`, and built and ran nothing. Of the deleted tests of folder jobs and of `with` blocks it read mostly the names. It read
the new tests of faults, and not every other new test. The findings are as of that commit.

### As strict as before, or stricter

- Grouping the tests into folders lost none.
- The history checker gained rules for domains. Its one changed excuse is narrower: the loss of a domain excuses no refusal. Runs
  without domains have the same seeds, limits and workloads. The limits of 3 s and 10 s are judged only with `--timed`, so not in CI.
- The promises only grew.
- The chain of operators' recipes was split, and kept its assertions. One test now checks all the manual's links.

### Changed with a behaviour that was to change

- Snapshots in `with`, a repeated `--id`, the record of a run on the publisher's disk, and programs older than 0.3.0.
- The tests of what `--remove` was inferred to mean. The new ones run each command that a refusal prints, and check its rows.
- Latest queries go on with one member of a stalled etcd silent. The refusal is now asserted with two.
- A silent address that was never in the tier stops a client. Two cases that asserted the opposite were the bug.
- A lone null text in CSV, ambiguous keys in `HAVING`, and estimates on the PostgreSQL port are errors, and are tested so.
- Each sanitizer runs a part of the end-to-end tests. The release build runs all, and `make test-matrix` runs all on each.

### Loosened or dropped without enough cause

| What | Why it matters |
|---|---|
| Seven tests, and one assertion, on a merged file that 0.2.0's export wrote again | Publishing its originals was refused, and now doubles the rows with exit code 0. The search by bounds was to go, but neither the changelog nor a page named the change. |
| The model of recovery no longer lets most ledgers stand in while the catalog has no news | Origins still use that rule, now with votes and sites. The new model of etcd's members has no origins, so no model shows it safe. |
| A file in a folder that has a removed file's bytes under another name | It was refused, and is now left out with a note. The manual has the rule, but the changelog lacked the change. |
| Seven tests of a correction's place accept either a proof by bounds or a question | They no longer pin which of the two happens. One more accepts a refusal after an expiry, and checks no order. |
| The random walk of a folder's job names its file when the table holds one day | It avoids a refusal and does not assert it |

### The known issues of 0.3.0

Each is fixed or refused with a test, in the changelog's list of what to check, on a page as a limit, or still in the README, with
one exception. A copy by exports kept a rewrite that 0.2.0 made and its source had rolled back. That is said to be refused now, but
the reader found no test with such a rewrite, and no line in the changelog or the limits.

One new limit was on no page: with one of two sites silent, a publish fails only after about 80 s.

### New tests that may fail now and then

- The test of a file system with whole seconds needs a loop device, and CI does not allow it to skip.
- The expected failure of an old version on a hung disk is strict, and needs a background copy to begin within about 5 s.
- The series of many scans asserts that no room was taken over, which depends on no fill being idle for seconds.
- The test that repair leaves room needs a publish to succeed with no wait for origins.
- The test of a member on an old disk ignores whether `ss -K` closed its connections.
- The short run with a lossy site allows no refusal, however loaded the machine is.
- The tests of unwell origins had run 6 times, and not 20. One removes files that a running origin may have open.

After that reading, the model has the stand-in by most ledgers again, now with sites and votes, and the changelog has the three missing rows.
