# An idle thread's condition variable was reported as a leak

**Found.** Our own run under ASan, at a load of about 150. Two power-cut tests passed, and then LeakSanitizer reported
56 bytes for each of one or two threads of the executor.

**Cause.** Not proven. The bytes belong to a local variable of `Executor::Work`, which frees them when it returns, so
they can't leak. We think that the sanitizer missed the stack of a live thread.

**Fix.** That one allocation, the mutex inside a `condition_variable_any`, is suppressed. An object that holds one is
still reported if it leaks.

**Test.** None. It was seen in one run, and not repeated.
