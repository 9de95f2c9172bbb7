# Reading an offset made a table's versions expire

An independent tester (a model) found it. `feed --print-offset` opened the channel, and that made any table live, with
versions kept for an hour.

It now only reads. That gives up its fence against the writer before, so its output belongs in `--from-offset`. A
channel on an existing table still starts merging, which changes no answer, but keeps versions for 100 years, and a note
says how to choose a time. That needs no new format, and older origins obey it. The cost is that such a table grows
until someone chooses.

Test: tests/e2e/feed/test_opening_channels.py.
