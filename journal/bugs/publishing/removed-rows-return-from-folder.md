# Rows that a command removed came back from its folder under other names

An independent tester (a model) found three ways, each with exit 0 and no note.

| How it showed | Cause | Fix |
|---|---|---|
| A job removed a merged file beside a new one, and its parts went back in. So did a file that the table had named from another base. | Files were matched to removals by name alone | It is refused, unless a part has changed or gone, which is how a merged day is written anew |
| A day had left a window under `--based-on`. It came back, with its deleted rows, when that commit's new day was removed. | The new day counts as its heir, and a folder undoes a rewrite when the heir leaves | That is refused if the file is of another time than all that leave, or had lost rows |
| A job with `--allow-duplicates` put a file back that was corrected under `--based-on` | Only a file with no heir counted as removed | One that has an heir stays out too, unless it is named |

Tests, in tests/e2e/publish/test_removed_files.py: `test_a_merged_file_does_not_come_back_as_its_parts` and the three after it.

In a table with no column of times, a file is of another time if it is apart in any column. So undoing a rewrite that
changed all of a column's values takes naming the files.

A second tester was told to add `--allow-duplicates` by a folder's publish that had it. The note now says to name the file.
