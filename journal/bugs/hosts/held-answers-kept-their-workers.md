# Answers that were held back made named versions wait

An independent tester (a model) found it. While an overtaken query runs again, newer answers wait for up to 20 s, and each kept its worker. With dozens of them,
a query of a named version waited as long, though nothing held it back.

Such an answer now gives up its run if any query waits for a worker, waits without one, and runs again. So that little is lost, it first waits as long as its
run took. It gives way only once, and never if it was overtaken itself. The cost is that one further run, on a host with no worker to spare.

The wait of the newer answers can't go. They must see the commits before them, and the slow query may not name an older version as the latest after them. So
either they wait, or it is refused, and a query that takes longer than any tolerable wait still is. `--at :start` avoids both.

Test: `test_answers_that_wait_give_their_workers_to_named_versions` in tests/e2e/host/test_overtaking.py.
