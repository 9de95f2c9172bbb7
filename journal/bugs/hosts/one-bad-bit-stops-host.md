# One bad bit or sector stopped a host, or a query, for good

**Found.** An independent tester (a model) flipped a bit of `follows`, and made the last block of a sparse file
unreadable.

**Cause.** Another digit passed for a later format, and a failed read of a file's mark for an error that might pass.

**Fix.** A digit that is one bit off is ours, as in the databases, and an unreadable `follows` is damaged. Any failure
to read a sparse file that is open is damage.

**Test.** `test_a_flipped_bit_in_the_format_of_follows_stops_no_host` in tests/e2e/host/test_working_files.py, and
src/mirror/bad_sector_test.cc.

**Cost and limits.** A read error that would have passed now costs a second fetch.
