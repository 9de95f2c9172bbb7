# A mend with an id or a staged list undid a later correction

**Found** by an independent tester (a model), as what [an earlier fix](mend-undid-a-later-correction.md) left. A lost correction is
published again as at first. With `--stage` and `commit`, it was applied anew, over a later one. With its first `--id`, the file was
stored, and the command then failed and asked for another id. Under that one it was applied anew.

**Cause.** Only a direct publish asked whether the correction was lost. And a mend goes on with a changed request, whose digest
was not the one that the id stood for. So a retry of giving up a page was refused too.

**Fix.** Staging asks the same, and its list then takes only new files. A mend notes what it changed, and the digest is of the
request as it was asked.

**Left.** A list that was staged before the loss is committed as it says.

**Tests.** `test_a_lost_correction_is_mended_and_undoes_no_later_one` and `test_giving_up_a_page_can_be_retried_under_its_id`.
