# Tests took each other's ports

**Found.** CI, under AddressSanitizer: a cluster that a test had stopped could not resume, since one of its ports was in use.

**Cause.** `cluster up` holds its ports only while it runs. Fifteen other tests start clusters meanwhile, and each draws
from the same 22,000 ports. The program's refusal was right. About ten other tests and parts of the harness choose a free port,
let it go and give it to a program, so they had the same race.

**Fix.** Each process of pytest makes a network namespace for itself, so its tests alone use its loopback. No test changed.
Holding each port in the test was weighed, but a port can't be held while a node listens on it, so a gap would remain. Without
the right to make a namespace, the tests share the machine's ports as before.

**Test.** tests/e2e/project/test_own_loopback.py.
