# Four more ways for a command's folder to bring old rows back

**Found.** An independent tester (a model), partly with a fuzzer. Each exited with 0, and 0.2.0 has them all.

| What happened | Cause | Fix |
|---|---|---|
| Rewriting one output of an earlier rewrite added all that one's inputs again | Under `--based-on`, any file with a leaving heir counted as an output | The folder's own old file stays out, and the command is refused if the rows don't add up without it |
| Removing a merged file added its parts again, if the table had them under other names | A part was looked up only under the folder's name | The index's list of the names of those bytes is asked |
| A removed file went back in because the rows seemed to add up | A part of a re-sorted file counted all its rows, and a removed folder counted a merged file and its parts | A count that is not known never adds up, and no row is counted twice |
| A copy such as `latest.parquet` put the old rows beside their correction | It passed for the removed file under a new name | It is refused if the file that takes the name is of the same time and does not go on from it |

**Test.** From `test_rewriting_one_output_does_not_bring_the_inputs_back` on, in tests/e2e/publish/test_removed_files.py. The last
guards the job that closes `open.parquet` under another name.

**Limits.** Without a timestamp, a copy is noticed only if the corrected file's name has a number in it and the two overlap
in every column.
