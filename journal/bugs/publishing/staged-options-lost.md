# A staged list lost or outlived its options

Independent testers (models) found these. `--no-sort`, and `--sort-by` with no file, were lost between `--stage` and
`commit`, since the order was inferred from the sorted files. It is now an option in the list. A list's `--if-latest`
was skipped if its own table had nothing left to change, and is now checked whenever another table has. A list that was
staged before its column's name passed to a new column is refused. A rollback ended the table's `--sort-by`, and now
keeps it if the columns allow.

Tests: `test_a_list_keeps_the_order_that_it_was_given_and_no_other`,
`test_if_latest_holds_for_a_table_that_has_nothing_left_to_change`,
`test_a_list_whose_column_name_has_changed_hands_is_refused`,
`test_a_rollback_keeps_the_tables_order_if_it_has_the_columns`. Cost: 0.2.0 refuses a list that gives an order.
