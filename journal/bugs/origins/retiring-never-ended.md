# Retiring never ended

**Found** by an independent tester (a model). An origin stayed `retiring` while another was down, and while an old
version of any table had a lost page.

**Cause.** A page wanted five holders where four were up. And any gap made the survey incomplete, even on an empty disk.

**Fix.** An origin that retires needs no more holders than are up, if those suffice. A gap counts only while it has
something of that table.

**Test.** The two tests of retiring in tests/e2e/origin/test_tier_in_transition.py.
