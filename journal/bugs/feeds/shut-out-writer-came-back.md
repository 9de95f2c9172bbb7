# A writer that had lost its channel committed after `--forget`

An independent tester (a model) found it. An empty stamp meant both "never opened" and "gone", so row 0 went in twice. A
rollback to before the channel did the same.

All the channels that a table lacks now share a stamp, the property `channel_vacancy`, which is drawn anew when one
goes. A mark for each forgotten name would grow without limit. The cost is that a writer which opened before the table
existed, and has not yet written, is also shut out when another channel goes.

Test: tests/e2e/feed/test_opening_channels.py.
