# After a restart, `keep` read the table that a kept result had hidden

An independent tester (a model) found it. It counted 1,000 rows for 100, since it quietly ran again on an empty
connection. The shell forgot its names in the same way after one error.

A client now tells its new connection which names it has lost, and the host refuses SQL that mentions one, also through
a view. The call that finds the loss always fails. Repeating it for other names seemed safe, but then the user was never
told, and a later `keep` that refined a lost result under its own name read the table.

Test: tests/e2e/python/test_kept_results.py.
