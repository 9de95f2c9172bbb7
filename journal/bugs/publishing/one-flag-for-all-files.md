# One flag decided for every file

An independent tester (a model) found it. A correction with `--based-on` brought back every removed or deleted file of
its folder. One list's `--allow-duplicates` doubled another list's rows. A partition that was overwritten with an
earlier edition's bytes ended empty.

With `--based-on`, all files counted as a re-sort's outputs, and the options of lists were merged into one request. Each
file now carries its own list's flags. A folder's file stays out only if it is the very file that was taken out, by its
base name or as a link to it. Equal bytes under another name go in if their folder is being overwritten, and are
otherwise refused.

Keeping all such files out of a rewrite would lose an output that the tool had written once before. So one is refused if
it overlaps an input and the rows don't add up without it.

The strict model in `tests/e2e/support/sequences/lake_job.py` then found that replacing a rewrite's output brought the folder's
original back beside it. On 0.2.0 all 16 of its seeds fail, on used ids, `--based-on`, lists' flags, renamed folders and
rolling windows.

Tests: `tests/e2e/publish/test_publish_left_out.py`. Cost: some commands that left a file out with a note now fail as
`rows_in_doubt`.
