# A named version waited twice for silent origins

**Found by** our own notes. With its origin paused, a host took 12.5 s to refuse a token that it lacked chunks of, and 17.5 s if it
lacked the root.

**Cause.** The question about the name, the fetch and the search for the failure's cause each had a wait of its own.

**Fix.** While a query of named versions waits for its first piece, it asks whether any origin answers, for what is left of its 5 s.
It is refused only if none does and nothing has come, from a peer either. A shorter limit on all fetches was the other choice, but
they must outlast an origin's pause and a crowd.

The fetch always gets half a second, since origins may just be back. So refusals now take 5.0 to 5.7 s.

A second tester (a model) then had a query refused while a peer was sending its footers, since only a whole batch counted as
progress. Now nothing is given up if a peer has delivered within 5 s, and a host with links to peers gives them 5 s of their own.

**Cost.** One small request for each fetch of metadata that takes over half a second.

**Test.** `test_a_named_version_waits_for_silent_origins_only_once`.
