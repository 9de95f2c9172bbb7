# Deeply nested JSON crashed a query

**Found.** The host's fuzzer crashed 17 workers in 2,832 requests, and a million `[` crashed `json_structure`.

**Cause.** The JSON functions recurse, and overflowed the stack.

**Fix.** JSON that is nested more than 1,000 deep is an error when it is parsed. The same patch refuses a null key in
`json_object`, and keeps a NUL in a key of `json_transform`.

**Test.** The cases of `json-keys-and-depth` in tests/e2e/query/test_engine_patches.py. Afterwards 1,963 requests of the
fuzzer crashed nothing. The test of a crash now sends the worker a signal.

**Cost and limits.** The old run's 17 requests were not kept, so we can't show that each had this cause.
