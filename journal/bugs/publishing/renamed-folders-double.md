# Renamed folders doubled a table

An independent tester (a model) found it. After `--rename-column dt=day` and the same change to the lake's folders, the
next publish added every file again. `hour=9` and `hour=09` did the same.

A file's place was a hash of each folder's spelling. `PlaceComparer` now takes all of a column's names for one, and
compares values by the column's type. Tables keep only hashes of values, so it tries each way to spell the arriving one.
Storing a canonical value would not have helped the notes that exist, nor survived a change of type. `check` uses the
same comparison, and so finds rows that were doubled.

A number with an exponent matches only its own spelling. After two partition columns swap names, equal bytes in mirrored
partitions count as the same data.

Tests: `test_renamed_folders_double_nothing`, `test_folders_are_compared_by_value`. It costs nothing unless equal bytes
meet.
