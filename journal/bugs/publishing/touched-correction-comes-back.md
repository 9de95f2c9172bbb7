# A correction that was put away came back once it was touched

An independent tester (a model) found it in an unreleased fix. A job with `--allow-duplicates` had passed over an applied file at
a new path. After a copy of the folder, it applied that file again, and undid a later correction.

The record of that path was one hash of the file's bytes and its identity on the disk, so a copy matched nothing. The two are now
apart. The same bytes with another identity may be a copy or a new correction, so the job is refused once, with both ways on.

Test: `test_a_correction_that_was_put_away_is_not_applied_again_once_touched`.
