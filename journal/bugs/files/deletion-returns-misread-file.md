# `--delete-where` brought back a removed file that 0.2.0 had misread

**Found.** An independent tester (a model). A folder's publish added it again.

**Cause.** With that option no file was looked up by its earlier reading.

**Fix.** A folder's files now are, so the command is refused as for any removed file.

**Cost.** Such a file is decoded twice.

**Test.** `test_a_deletion_brings_no_misread_file_back`, in tests/e2e/publish/test_folder_jobs.py.
