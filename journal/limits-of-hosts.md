# Five things that a host does, and why they stay

The README listed these among wrong answers and old versions. An entry may leave that list unfixed for one of three reasons:

1. PostgreSQL and stock DuckDB both do it.
2. No program could avoid it.
3. It is a plain rule that changes no row or value.

A model wrote the arguments below, and ran PostgreSQL 18.6 and DuckDB 1.4.3 for the figures. Each case has a test of what the manual states.
A sixth, the last digits of a moving frame that spills, met none of the reasons and [was fixed](frames-that-repeat.md).

## The last digits of over 370 correlations (reason 1)

Up to 370 correlations in one `SELECT` are [exact](exact-sums.md). More do not fit in a block of the engine, so they round at each
step, in the order in which threads happen to take the rows.

Both other programs do that for even one correlation. Six runs of one `corr(x, y)` gave six different answers in PostgreSQL (a
million rows) and six in DuckDB (two million rows, four threads). They differed from the 14th digit on.

A program could avoid it, and [our attempt](bugs/sql/many-correlations-change-a-sum.md) ran out of memory. What neither other program
does is to let the correlations change their neighbours, and that is fixed.

Test: `test_over_370_correlations_differ_only_in_their_last_digits`.

## Cut CSV in a pipe (reason 2)

The case is that the command and [its helper](bugs/hosts/csv-after-kill.md) are killed at once, as when a container is. Nothing can
be written after that, so what has arrived would have to be unreadable already, at every moment before the last byte.

- The first rows of a CSV are a CSV. Those bytes must pass through the pipe, and a pipe can't take them back.
- Holding the result until it is whole does not help, since a pipe takes only its buffer at once.
- Ending every write inside a quoted field would need quotes round numbers. Python's `csv` forgives an open quote anyway.
- A header with a count of rows would be another format.

A file that is open for appending, or that lies on a mounted bucket, can't take bytes back either. The exit status always tells, and
JSON, Arrow and Parquet have ends of their own.

Test: `test_only_the_exit_status_tells_of_csv_in_a_pipe_whose_writers_all_died`.

## A subscription's correction that changed nothing (reason 3)

In a subscription to whole answers, `correction` says that rows were deleted or replaced since the last update. It is also set if equal
rows replaced them. The update's rows and token are right either way, and the flag is never missing when a row went. To clear it,
the host would have to [fetch every column of both versions](bugs/clients/correction-removed-nothing.md), even for `SELECT count(*)`.

Test: `test_a_whole_answer_is_a_correction_if_rows_were_replaced_by_equal_ones`.

## A host's own pin answers its name (reason 3)

A tag takes a pin's name while the host is offline. The host goes on answering that name from the pin, with the pinned version's rows
and its token. That is what the user made the pin for, and the host can't tell this history from one without the tag. Once it hears
of the tag, it refuses the name.

This was recorded as impossible, which is not so: with `pin:NAME`, pins and tags would not share names. But that breaks every
`--at NAME` of a pin, to change no row. Refusing a tag that some pin has would let any analyst stop a publisher, and would miss pins
that were made offline.

Test: `test_an_offline_host_answers_a_name_from_its_pin_until_it_hears_of_the_tag`.

## A host is emptied while the origins go back (reason 2)

The origins' disks are put back to an old copy, and a host's data folder is deleted. Every disk is now equal, byte for byte, to one
in a history in which the newer version was never published and the host is new. That host must answer, so this one does.

- A copy of the floor outside the data folder only moves the case to a machine that is installed afresh.
- Asking other hosts helps only if one that saw the newer version is up, and lets one lying peer stop every new host.

A host that keeps `floor.a` and `floor.b` refuses the older version.

Test: `test_an_emptied_host_knows_that_origins_went_back_only_by_its_floor`.
