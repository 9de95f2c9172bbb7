# After a restart, `keep` read the table that a kept result had hidden

An independent tester (a model) found it. It counted 1,000 rows for 100, since it quietly ran again on an empty
connection. The shell forgot its names in the same way after one error, and a second tester (a model) found that a
pickled copy did too.

Each query now has the client's names, and the host refuses an answer that has read a table or a view for one that the
connection lacks. The call that finds the loss always fails. Repeating it for other names seemed safe, but then the user
was never told, and a later `keep` that refined a lost result under its own name read the table.

We first gave the lost names to the new connection. But a pool's workers would each have needed one, and a host has 64.

Test: tests/e2e/python/test_kept_results.py.
