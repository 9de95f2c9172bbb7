# A retry made a dropped table anew, or was refused for its own removal

**Found.** Independent testers (models). The retry of a killed append brought a dropped table back. The retry of a
killed rolling window failed as `no_such_file` once the lake had a new file, and as `retry_undone` after another removal.

**Cause.** Origins hid the receipts of dropped tables. And a run was known by its files' names, so a folder with one
more was another command.

**Fix.** An open receipt now outlasts its table, and the command is refused with a flag for each meaning. The id of a
folder's removal also has a digest of the command without the folder's files. A name that the table lacks is passed over
while such a run is open, and the new run closes it. A mistyped name is still refused. We first passed over
`--replace` too, and a tester (a model) doubled a correction that its tool had written again. So it is only for a stated
`--remove` beside a folder that has files of the table.

**Cost.** One more request if a name is missing or the table is dropped. A job without `--id` that was killed before a
drop needs a flag once, if it then publishes the same bytes.

**Test.** tests/e2e/publish/test_interrupted_jobs.py.
