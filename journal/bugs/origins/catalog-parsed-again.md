# A recovery parsed the whole catalog again after every lost race

**Found.** `test_states_too_large_for_one_reply_are_read_in_pages` took 86 s under ASan, and once passed a wait's limit.

**Cause.** An origin that puts back a lost catalog reads all of it whenever another has got there first. It parsed every state each
time, which was 43% of a profile's samples even after the second fix below. Each state's kept versions were also a tree, which a
recovery copies and compares many times.

**Fix.** A read takes the ledger's state for an entry whose hash the ledger has. The kept versions are a sorted array.

**What failed.** The array alone left the test at 64 s. With both it took 37 s, in single runs on a busy machine.

**Cost.** It trusts the 64-bit hash by which ledgers already tell that they agree.

**Test.** That one, unchanged.
