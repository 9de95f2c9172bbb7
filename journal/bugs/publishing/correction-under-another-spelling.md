# A correction went in beside its file under another spelling of the name

**Found.** An independent tester (a model). The table had `hour=9/a.parquet`, and other bytes in `hour=09/a.parquet` went
in beside it. Looking for the kind, we saw the same with `%20` for a space, with the two words for null, and between
`day=5/a.parquet` and an `a.parquet` of that day that was published by itself.

**Cause.** A name was looked up only under its columns' other names.

**Fix.** `namesakes.cc` goes down the name's folders, and keeps at each level the spellings that the name index has any
name below. It also tries the name from each base among its first `column=value` folders. Such a file is refused as
`name_in_use`, and with `--remove` it takes the old one's place. Listing the table's folders would have covered any
escape, but reads the whole index at each hourly publish. We try the escapes of Hive and of URLs.

**Test.** The tests from `test_a_correction_is_known_under_another_spelling_of_its_folder` to
`test_a_correction_is_known_from_another_base`, in tests/e2e/publish/test_publish_places.py.

**Cost and limits.** A descent of the index for each spelling, once for each folder of a command. They nearly all share
their pages. Rows that have already doubled can't be told from a second file, so `check` does not find them.

At first two files that store their partition column counted as of one place, since neither takes a value from its
folder. A second tester had the next day refused, and a window's new day put first. Their names' folders now count too:
`test_days_whose_files_store_the_column_are_not_one_name`.
