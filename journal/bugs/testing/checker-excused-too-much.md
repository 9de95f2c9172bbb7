# The history checker excused too much

**Found** by an independent tester (a model), who read each change to its rules.

| It let pass | Now |
|---|---|
| `overtaken` after two versions, if the whole wait was over 4 s | Only if one run can have taken so long, by when those versions were first answered |
| Any refusal that names the bucket, during its fault | The named object must have been struck, and the chunks not be known to be held |
| Three stubs with no object | A stub counts only if its object exists |
| Copies in one domain, if any disk was lost meanwhile | That disk counts as a holder |
| A writer that fails to open, for any reason | The reasons are listed again |
| A late refusal on a host that is cut off, unless of the two main tables' latest | All are timed, and 40 queries come at once |

Runs with domains damage an origin again, origins state unequal capacities, and `--trust-status` also destroys a domain or a
member of etcd. A refusal does not say how long its runs took, so the first rule is as tight as a client can make it.

The tests' `ask_head` passed over the refusal of any origin that called itself forgotten. Now the test must have forgotten it.

**Tests.** tests/e2e/system/test_torture_excuses.py, and forged records in test_torture_overtaken.py and test_torture_domains.py.
