# Setting the clock back lengthened timeouts

**Found.** We found it by reading. An independent tester (a model) then saw a timeout of 3 s take 33.

**Cause.** The compiler's library was configured for an old glibc, and timed every wait on a condition variable by the
wall clock.

**Fix.** The build defines `_GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT`.

**Test.** src/host/timed_wait_test.cc asks the kernel which clock a wait is on.

**Cost and limits.** None. DuckDB's own library is built as before.
