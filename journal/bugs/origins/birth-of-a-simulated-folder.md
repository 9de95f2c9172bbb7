# An origin with a bucket did not open on the simulated disk

**Found.** By CI, in `PowerCutTest.AnOriginWithABucketLosesNoFile`. No real disk shows it.

**Cause.** The check for copied folders asks the kernel for a folder's birth, past `FileSystem`, and had begun to fail without an answer.

**Fix.** A folder that the kernel does not know has a fixed birth, which matches no real one. The cleaner way is a method of `FileSystem`, which we did not build.
