# An idle thread's condition variable was reported as a leak

**Found.** Our own run under ASan, at a load of about 150. Two power-cut tests passed, and then LeakSanitizer reported
56 bytes for each of one or two threads of the executor.

**Cause.** Not proven. The bytes belong to a local variable of `Executor::Work`, which frees them when it returns, so
they can't leak. We think that the sanitizer missed the stack of a live thread.

**What failed.** We suppressed that allocation. An independent reader (a model) showed that this also hides a condition
variable whose destructor never runs, so the suppression was taken out again.

**Fix.** It is now a `std::condition_variable`, which allocates nothing. No test shows it at will.
