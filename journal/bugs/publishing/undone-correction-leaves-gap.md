# Undoing a correction from a folder left neither file

**Found.** An independent tester (a model). A file was moved to another partition and back, or an original was put back
in a table whose time is an integer. The removal was applied, and the folder's file stayed out as a removed one. We saw the
same in any table if the folder also had a new hour.

**Cause.** [The check for this](removal-without-its-replacement.md) took two partitions to be apart even for equal
bytes, needed a column of times, and was skipped if the command added anything.

**Fix.** It now looks at each file that leaves with no new one of its name, bytes or time. A file that stays out is refused
if it has that one's bytes or time. Without a column of times, any integer in which the two overlap will do, unless a
new file overlaps in all of those.

**Test.** `test_undoing_a_correction_from_a_folder_leaves_no_gap`, in tests/e2e/publish/test_removed_files.py.

**Cost and limits.** A folder's job that removes a correction is refused while the folder has the original.

At first a window was refused for any removed file of its old day, as a second tester showed. Beside a new file, the one
that leaves must now have come in the commit that removed the other. That is unknown once those versions have expired,
or a merge has hidden its date, and the gap is then left as before.

A third tester showed that this missed a correction that was itself corrected, or came in a later commit. It is now enough
that the original was out when the correction came (`test_undoing_a_later_correction_leaves_no_gap`).
[A note now says when it left](old-correction-undone-leaves-gap.md), so expiry no longer matters.
