# The second of two equal exported files was left out

**Found.** An independent tester (a model). A copy had the first from an earlier export, and so got too few rows, with a
note. The manual says that such a pair is refused.

**Cause.** The refusal needed both to be new.

**Fix.** It now also comes if the first is in the table and lies in the same folder as the second. Equal files in two
folders may be one file in two nights' exports, and are still left out.

**Test.** `test_the_second_of_two_equal_files_is_not_lost_from_a_later_export`, in tests/e2e/publish/test_exports_published.py.
