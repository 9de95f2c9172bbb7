# A list of keys ignored its folder

**Found.** An independent tester (a model). `--delete-keys busted/day=1/k.parquet` erased that id on every day.

**Cause.** Only the list's bytes were read. pyarrow moves a partition's column into the path.

**Fix.** The folders above the list are its columns too, if the table has them or they lie below `--base`. A staged list
carries them, and they are part of the command's identity, since the lists of two days may have equal bytes.

**Cost.** Such a staged list has the new option `key-folders`, which 0.4.0 refuses.

**Test.** `test_the_folder_of_a_list_of_keys_is_a_key` and the next two, in tests/e2e/publish/test_exact_keys.py.
