# `--rolled-back skip` dropped a later correction with the same bytes

**Found by** an independent tester (a model).

**Showed as** a job that writes to one path and could never again set a state that a rollback had once undone.

**Cause.** Bytes that a rollback took out counted as that file for ever.

**Fix.** They are a new correction once another file has come from their path since the last rollback. It is not enough
that the path's last file differs, since that is so right after the rollback too.

**Test.** tests/e2e/publish/test_repeated_corrections.py.
