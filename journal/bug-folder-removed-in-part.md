# `--remove` took out only a part of a partition

**Found.** An independent tester (a model). After `dt=2/` had been renamed to `day=2/`, `--remove day=2/` exited 0 and
left the files from before the rename. It also left an hour that had been published by itself. 0.2.0 has both.

**Cause.** The folder was a plain prefix of names.

**Fix.** `publish/folder_removals.cc` compares each `column=value` part by column and typed value. A file whose name has
no folder, but that has the removed folder's values, may or may not be meant, so the command is refused and names it.

**Cost.** Removing a `column=value` folder reads all the names beside it.

**Tests.** The two on removal in tests/e2e/test_publish_places.py.
