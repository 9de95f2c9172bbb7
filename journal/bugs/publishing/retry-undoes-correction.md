# A retry undid a correction

An independent tester (a model) found it. A job of `--stage` and `commit` that lost its token, and was run again after a
colleague's correction, replaced that correction. Any retry did so after 30 days.

The digest that names a commit of lists had the ids of the removed files, which staging again looks up afresh. A list
now also has its removals as they were typed, and the digest has those. The origins counted every commit as seen after
30 days, and now keep an unseen one for good.

We first meant to leave the origins alone, and treat any commit of over 30 days as unseen. That would have refused a
monthly job each month.

A publish that was killed and never retried still looks like its own retry when it is later made on purpose. Nothing
tells those apart, so it fails as `retry_undone` and names an `--id`.

Test: `test_a_job_that_stages_again_undoes_no_correction` and `test_a_retry_after_a_month_is_still_applied_once`.
Cost: a number in the table's state for each commit that is
never confirmed.
