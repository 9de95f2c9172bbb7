# A pinned `changes_since` is refused once its versions expire

**Found.** An independent tester (a model) pinned the changes across a re-sort. After an expiry the query was refused as `version_expired`, and with the
origins stopped it was answered again. The reverse happens too: a pin that was made after such an expiry is refused offline.

**Cause.** `ListMoves` undoes a compaction by reading its inputs, unless they have expired. Then it compares by value, which needs chunks that the pin lacks.

**Open.** Two rules were weighed, and neither was built. To ignore the expiry once an end has expired too would refuse a host that holds both ends but not
the inputs. To ignore it for a root that some pin keeps would do the same beside a pin of other columns. The pin must record which way it took. Until then,
`lacuna keep` of the version before the compaction and of that after it is the way round.

**Test.** `test_pinned_changes_across_a_resort_outlast_their_versions` in tests/e2e/host/test_open_hosts.py is expected to fail.
