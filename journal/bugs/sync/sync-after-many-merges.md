# Sync stopped for good after 1,000 merges of one file

**Found.** An independent tester (a model).

**Cause.** A chain of over 1,000 absorbers was taken for a circle.

**Fix.** Only a chain longer than the whole index is one. Holders are remembered, so a long chain is walked once.

**Test.** `Difference.KnowsAFileThatWasMergedOverAThousandTimes`.
