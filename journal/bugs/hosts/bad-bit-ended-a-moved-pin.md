# One bad bit ended a pin whose chunks had moved

An independent tester (a model) damaged the database's excerpt of a compacted file, into which a pin's chunks had moved. Offline, the pin was refused
for good. [The copy](lost-database-ended-a-pin.md) had that excerpt, but a start put back only those of files that a pin names.

It now puts back any that the copy has, if the file holds chunks. That costs nothing on a sound disk. The copy still can't serve if the host has
since fetched further columns of that file.

Test: `test_a_pin_outlasts_a_bad_bit_in_the_excerpt_of_a_file_that_its_chunks_moved_to` in tests/e2e/host/test_pins_and_room.py.
