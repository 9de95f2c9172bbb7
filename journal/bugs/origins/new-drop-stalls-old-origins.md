# A drop could not be undone through an origin of 0.2.0

**Found.** An independent tester (a model) ran this release's `drop` in a tier that was half upgraded.

**Cause.** The drop recorded its grace, which 0.2.0 leaves out of the state that it compares, so its every change failed.

**Fix.** The grace is not recorded while such an origin is up. It then counts as that of any drop by 0.2.0.

**Test.** None that CI runs, since it needs the program of 0.2.0.
