# A node deleted a stranger's entry whose name was a number

**Found** by an independent tester (a model). A host took over an empty `spill/`. A folder `spill/20270110/` that was put there later was gone after
the next start. In an origin's `uploads/` such a folder stopped the start, and `merging/1/` was emptied after the first merge.

**Cause.** A node knew its working files by their names, and named them by a number alone, as people name days and runs.

**Fix.** Every working file is named by one function, as `lacuna-scratch-NUMBER`, and only such names are removed. A link at `spill` is followed, where it
used to be deleted.

**Not chosen.** Refusing an empty folder would forbid mounting a disk there, and would not protect a file that is put in a folder which the node made.
A record of each working file costs a sync for each upload.

**Cost.** What a crash of an earlier release left has a number for its name, and now stays until the operator deletes it.

**Test.** `test_a_node_deletes_no_entry_whose_name_is_a_number` in tests/e2e/cli/test_strangers_files.py.
