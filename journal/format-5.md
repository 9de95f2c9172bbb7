# Format 5 and `lacuna upgrade`

## The problem

The rules of [names or values](names-or-values.md) hold only if every publisher keeps them. One of 0.5.0 passes over the properties
and notes that it does not know, and so kept its bugs on any table. Releases before it also left out facts that the rules need.

## Locking out

| Option | Why not, or why |
|---|---|
| Origins refuse commits from old programs | No host would be locked out. But the rule would live in the tier, and a restore onto an older one would drop it. |
| **A root format that 0.5.0 refuses** | Chosen. Every writer reads the head's root first, so no path is missed. Old hosts refuse it too, so publishers are upgraded last. |

The format follows from the property `rules_since`, and not from a new field. So every drafter that copies a root keeps the format
without knowing of it, and only a rollback needed a line. The number also tells `check` which versions an earlier release wrote.

A feed, a sync or a merge may run before the hosts are upgraded, so none upgrades a table. Nor does an origin that drafts an append,
since its publisher may be old. A `publish` upgrades a table in its own version if no version has taken rows out and there is no
channel. A rollback counts as taking rows out, because its record must be there before the publish judges any file.

The first design had the upgrade weave moved rows into their files and choose the mode by a flag. Corrections stayed moves, and the
mode is still found when a command first needs it. So the upgrade reads no file, and writes at most some notes.

## What earlier releases did not record

| Fact | Now |
|---|---|
| Which files a rollback of 0.4.0 or earlier took out | The upgrade compares the two versions, and writes the notes. If they have expired, the next new file from a folder is refused until `--rolled-back take` is given once. |
| The order in which 0.4.0 listed a folder, which is part of a run's id | A `--replace-all` without a receipt looks for any interrupted one with the same files, or an expired one from before the upgrade, and is refused. |
| The paths of 0.2.0's files | A new file is refused if such a file's name ends its path |
| The folders above a name, up to 0.5.0 | A file with fewer folders in its name than a reload's, and with times within it, is asked about |

The first design had the upgrade refuse while any run is open. That would have needed a flag to go on, and a restored backup of 0.2.0
has a thousand open runs. Refusing the one command that could be misread needs neither.

## What `check` can't find

A table has its rows, and no record of what was meant. Rows that came twice in files with different bytes look like rows that are
meant twice, unless the user names a key. An order of files is wrong only by the user's column of time. Rows that a reader dropped were
never stored, and a merge or a sort leaves no trace of how its inputs were read. So no program could find these from the table alone.
For a table that an earlier release has written, `check` says so, with the query or the comparison that would tell.
