# A used id swallowed another change

An independent tester (a model) found it. Once the version that first had an `--id` had expired, any publish with that
id printed the old token and changed nothing. Before the expiry, a removal of a later file or a change of order passed
too.

The publisher asked whether the old version looked as if the change had been made, and said yes if it could not look.
Now each root has a digest of the command's files and options, and the origins copy it into the commit's record, which
outlasts the version. A commit of an earlier release has none, so its id is accepted only if the table is already as the
command asks.

The first digest covered `--keep-encoding`, and so refused a retry that left it out. The table remembers that setting,
so it is compared with the table's instead.

Test: `test_a_used_id_is_refused_for_any_other_request`. Cost: 45 bytes in each record, and one more look-up for a
commit with an `--id`.
