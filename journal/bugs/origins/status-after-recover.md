# `cluster status` still listed an origin that `recover --without` had dropped

**Found.** `test_a_new_tier_can_start_without_one_of_its_origins` failed once on a busy machine.

**Cause.** The command ended once one origin had vouched. The others read the catalog only every 0.4 seconds while they wait, and
`status` does not make such an origin read it.

**Fix.** `recover` then has each member that is up read the catalog, and waits for that for up to 10 seconds.

**Test.** The same one, unchanged. Six runs without the fix did not repeat the failure, so the cause is read from its output and
the code.
