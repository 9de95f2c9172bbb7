# One bad bit ended a pin whose chunks had moved

An independent tester (a model) damaged the database's excerpt of a compacted file, into which a pin's chunks had moved. Offline, the pin was refused
for good. [The copy](lost-database-ended-a-pin.md) had that excerpt, but a start put back only those of files that a pin names.

It now puts back any that the copy has, if the file holds chunks. That costs nothing on a sound disk.

In 0.5.0 the copy still could not serve if the host had since fetched further columns of that file. The database then said that
chunks were held whose places no excerpt gave, so the whole file was set aside. Saving the copy again whenever an excerpt gains columns
would have left a gap until that save. Instead, the start now forgets the chunks that the copy does not describe. No pin needs
them, and they are fetched again.

There was a second gap. After a move, the old bytes were freed before the janitor had saved the new file's excerpt in the copy. A fill that
moves pinned chunks now saves the copy before it lets go of the old bytes. That costs one walk of the pins' metadata for each such fill.
Its test is `APinOutlastsACrashThatLosesTheDatabaseRightAfterItsChunksMoved` in src/mirror/pins_test.cc.

Test: `test_a_pin_outlasts_a_bad_bit_in_the_excerpt_of_a_file_that_its_chunks_moved_to` in tests/e2e/host/test_pins_and_room.py.
