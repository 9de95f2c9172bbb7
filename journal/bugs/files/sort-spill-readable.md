# Any local user could read a sort's spilled values

**Found.** An independent tester (a model) read the sorted column as `nobody`, during a publish and after Ctrl-C.

**Cause.** DuckDB made its folder and files in /var/tmp under the user's umask.

**Fix.** [The engine's spill](../hosts/spill-damage.md) goes to one file of mode 0600 that has no name, so even `kill -9`
leaves nothing.

**Test.** `test_a_sort_spills_to_no_file_that_has_a_name` in tests/e2e/host/test_spilling.py.

**Cost and limits.** Folders `lacuna-sort-*` that 0.2.0 left have to be removed by hand, since one of its commands may
still be using them.
