# A cursor outlived its transaction

**Found** by an independent tester (a model), on 0.4.0 too. After `COMMIT; BEGIN` in one message, declaring the same cursor again was refused.

**Cause.** Cursors were closed at the end of a message, if no transaction was open then.

**Fix.** `COMMIT` and `ROLLBACK` close them.

**Test.** `test_a_cursor_ends_with_its_transaction_though_the_message_goes_on`.

**Open.** A second tester (a model) showed that a cursor `WITH HOLD` outlasts an error in the message that declared it. Its test is in
tests/e2e/postgres/test_open_postgres.py.
