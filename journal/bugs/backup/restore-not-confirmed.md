# A restore of many tags could never be confirmed

**Found.** By CI. `test_more_tags_are_restored_than_fit_a_small_request` failed under ASan with "can't vouch for the catalog: it does
not answer".

**Cause.** After a restore or a verdict, the origin checks the whole catalog again. The command waited for that check only as long as
any question does, three seconds, and each retry caused a new check. The check parsed every tag anew, which took about five seconds
in that test. Reading the catalog was 42% of a profile's samples.

**Fix.** Such a command waits up to a minute for its own check. A read takes the ledger's tag for an entry whose hash the ledger has, as
it [already did for tables](../origins/catalog-parsed-again.md). A restore that only needs the withheld tables reads only their keys.

**What failed.** Nothing else was tried.

**Cost.** The ledger keeps a hash for each tag. If etcd hangs just after a restore's write, the command learns that later.

**Test.** That one, unchanged.
