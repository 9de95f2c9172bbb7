# A channel could not add a column if another channel had one that it lacked

The manual admitted it. A batch with a new column that lacks one of the table's may be a rename, and was refused, though this source had never had
the other column. A batch that has every column and field of its writer's earlier ones is now taken. It costs no request.

A writer's first batch is still refused in that case. Nothing records the columns that a channel had under an earlier writer, and a restart is just when
a source's column is likely to be renamed.

Test: `test_a_channel_that_keeps_its_columns_may_add_one_beside_anothers` in tests/e2e/feed/test_frames.py.
