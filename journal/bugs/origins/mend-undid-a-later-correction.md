# Mending a lost correction undid a later one

**Found** by an independent tester (a model). The manual says to publish the originals as at first. For
`monday.parquet --upsert-by id`, that put Monday's values over Tuesday's, and exited with 0.

**Cause.** Naming a correction again is how a user applies it anew. Its upload mended the table on the way, so the
upsert never saw that there had been a loss.

**Fix.** Before it uploads a named file that the table has recorded, an upsert asks whether any origin has it. If none does,
it stores the file, says so, and goes on as with `--append`. So does an upsert that has mended a page.

**Cost.** One lookup for each named file of an upsert. To apply a lost correction anew, run the command twice. By the same rule,
a mend that is repeated after its upload has arrived does apply it.

**Test.** `test_a_lost_correction_is_mended_and_undoes_no_later_one`.
