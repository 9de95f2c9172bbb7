# A replacement or a rewrite took a corrected row out of its place

**Found.** An independent tester (a model) rewrote a merged file that had a correction of an older file, and replaced one
of two corrections that had emptied a file. The corrected rows moved, and so changed ties. A reload and a tool's sort
of the corrected file were known to do the same.

**Cause.** The keys were looked up by the names that the command took out, and a merged file's own name has none. A
place in an emptied file counted as lasting only if a row beside its anchor stayed, and that went by the files' order
and not the table's. A reload looked for no neighbours. And wherever keys told nothing, the command went on.

**Fix.** The search starts from the moved rows, whatever names them. `FindTwins` reads their keys part by part, and
looks for those in the new files, whose other rows may now have null or repeated keys. The same search puts a correction
that stays behind the reloaded row with its key, and those without one stay beside their neighbours. Where keys don't
tell, the command is refused as `place_in_doubt`, until it is given `--leave-moved-rows`.

We could not keep the place in a file that a tool sorts alone, since nothing says by what it sorted. Our first refusal
also stopped a sort whose correction stood before all the rows, where no order can change its ties. An earlier attempt
at reloads went by neighbours alone, and put a correction ahead of late rows that came before its own key's.

**Cost.** A rewrite that reorders the rows around a correction now stops. A reload beside corrections reads the key
columns of the old and new files. A replacement of merged files in a corrected table reads their footers.

**Still open.** A reload that has neither the corrected row's key nor its neighbours' order puts it after the new rows.
If one command replaces both a file and its correction, the rows have the order of the new files.

**Test.** tests/e2e/publish/test_parted_corrections.py, and `rewrite_merged` in
tests/e2e/support/sequences/corrected_days.py.
