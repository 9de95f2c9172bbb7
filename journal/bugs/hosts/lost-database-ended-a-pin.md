# A lost database ended a pin of an expired version

**Found by** an independent tester (a model). After `presence.db` was deleted or damaged, the host erased its sparse files and set
out to fetch its pins again. For an expired version nobody could give them.

**Cause.** The database alone had the pinned roots and pages, and the excerpts that say where the chunks are.

**Fix.** The file `pinned` has a copy of those, and of the excerpt of any file into which a pinned chunk has moved. A new database
is filled from it in one transaction, before anything can take the sparse files for strays. Each pinned chunk is read, and held only
if its hash is right. Copying the maps too would spare that reading, but every eviction would have to update them.

The copy is saved as a pin is made or removed, at the first start, and by the janitor after a pinned chunk has moved. A pin does not
fail if that save does, since a full disk must not keep a user from pinning what is held.

**What failed.** At first only an empty database was filled, and roots lost their numbers. A second tester (a model) deleted just the
write-ahead log, and the next save emptied the sound copy. Now each start puts back whatever the database lacks, and each save first
puts back its pages. That tester also found that the pages of moved rows were left out, and that the copy took no room in the
budget before it was written. If the pins leave it none, it is not written, and the log says so.

**Cost.** Each start reads the copy. The pins' metadata is on the disk twice, within the budget, and is written whole at each change, with two syncs. A start
after such a loss reads all pinned bytes.

**Test.** `test_a_pin_of_an_expired_version_outlasts_the_database`.
