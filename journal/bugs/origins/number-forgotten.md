# A number that was read again stayed unknown offline

**Found.** An independent tester (a model), after one `head_behind`.

**Cause.** That refusal forgets the table's numbers, and a latest query did not store a root that was held.

**Fix.** It stores the number again. A failure to forget numbers now fails the query.

**Test.** `test_a_number_that_is_read_again_as_the_latest_is_known_offline_again` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** One look in the database for each new head.
