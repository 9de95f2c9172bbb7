# After a table took its own export, replacing a correction doubled its rows

**Found.** An independent tester (a model): an upsert, an export, `--replace-all` by that, and then `--replace` of the correction. A `--remove` left the rows.
0.4.0 was right, since its exports kept a correction whole. No release writes the other kind.

**Cause.** An export writes corrected rows among the others, and the rest of the correction under its name. The record keeps only the last file of a name, so
the name then meant just that rest.

**What failed.** We first refused the name of an empty file that had an export's mark. Another tester (a model) got past that by the folder, by new keys, by a
second export and by a compaction. It also refused commands that took the corrected file out too, and hid the refusal of a later correction. Giving the rest
another name would not help its folder, and [our last renaming there](corrected-rows-in-a-strangers-file.md) lost rows. The list of a file's ancestors doesn't
tell either, since every output of a rewrite lists all its inputs.

**Fix.** The export knows whose rows it moves, so each file now lists those names. A table that takes it notes the file under each name, and its own exports
pass that on. If another tool has rewritten the export, the same note comes from the moves of the `--based-on` version. A command that ends a name's rows follows
the note, and is refused while a file that has them, or stands in for one, would stay. Once it has passed, the name starts afresh. No refusal about moved rows
hides another any more.

A third tester (a model) got past that twice: by publishing one folder of an export, whose names then lack it, and by giving the day's export again beside a
newer correction. Both are refused now. Our first repair of the latter also refused exports in which the rest had been merged away, and is narrower now. The tester also showed three needless refusals, which stay, since each way to lift them could double a row: a copy takes a later
export of the rest alone, a rewrite drops only a correction's new keys, or the next upsert takes the name.

**Cost.** Such a command is refused, where 0.4.0 carried it out. It is refused even if those very rows have since been deleted, until `--leave-moved-rows` is
given once. An export and a command with a scope each read the new notes, and a rewrite of a corrected table lists its files once more. None was timed.

**Left.** Nothing is known of files that another tool has made from an export and that come without `--based-on`. With it, a newer correction passes for a
rewrite of the rest if it has no more rows than that.

A fourth tester (a model) still doubled a key by putting a newer correction beside its day's export, and met one more needless refusal. That tester also
showed that 0.4.0 can't read a provenance that has lenders, and drops it in silence. A key of their own in the footer would have avoided that. We
made it an upgrade step, and it has no test.

**Test.** tests/e2e/publish/test_lent_rows.py.
