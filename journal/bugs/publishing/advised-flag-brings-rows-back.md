# A refusal's advice brought deleted rows back

**Found.** An independent tester (a model). The overwrite of an unchanged `current/` was refused with the advice to add
`--allow-duplicates`. That also took a deleted file and a moved one from elsewhere in the folder.

**Cause.** The flag applies to every file of the command, and the message spoke only of the removed folder.

**Fix.** The message first advises naming those files, which touches no other, and says what else the flag takes. So does the one for
a merged file's parts.

**Cost.** None. The flag does what it did.

**Test.** `test_naming_an_unchanged_folders_files_brings_no_other_rows_back` and the next, in tests/e2e/publish/test_folder_jobs.py.
