# `--rolled-back take` put a second correction beside the original

**Found.** An independent tester (a model). `draft` replaced `a`, `fixed` replaced `draft`, and a rollback restored `a`.

**Cause.** A rollback noted one name for each undone file, and only that was looked up. We found that it also forgot all
but the last of several originals, the notes of an earlier rollback, and whatever a rewrite, an upsert or a merge had done.

**Fix.** It notes all those links, and a publish follows them until it meets rows that stay.

**Cost.** A note for each undone correction. Past 16 inputs and 16 outputs of one rewrite, each output names only 16.
Links go by name, so an undone original is refused too if an output of a rewrite had its name.

**Test.** tests/e2e/publish/test_second_correction.py.
