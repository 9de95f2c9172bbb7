# A large answer waited 10 s for itself

**What happened.** With 1 GB of memory, a replay's first rows came after 10.2 s, although they were ready in 0.2.

**Why.** A large answer waits until those that have begun leave it room. A worker asks twice if its rows go by another way than its messages.
The second time it was counted among those that had begun, and so waited as long as it may.

**The fix.** An answer that has begun has room. `memory_plan_test.cc` has the case.
