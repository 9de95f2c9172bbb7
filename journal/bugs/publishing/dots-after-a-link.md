# `..` after a link led to another folder

**Found.** An independent tester (a model). `sync` read the wrong folder, and `--stage` overwrote a user's file.

**Cause.** `AbsolutePath` removed `..` from the text.

**Fix.** It follows a link that stands just before `..`, and no others, so names and remembered places stay as they
were.

**Test.** `test_two_dots_after_a_link_lead_where_linux_leads` in tests/e2e/sync/test_sync_evidence.py.
