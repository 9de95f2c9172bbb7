# A mend that is run twice undoes a later correction

**Found** by an independent tester (a model). A lost correction is published as at first. That run is killed, or fails for want of
an origin, or only stages it. The same command then applies it anew, over a later correction, and exits with 0.

**Cause.** [Only the loss tells a mend](mend-undid-a-later-correction.md) from a correction that is to be applied again, and the
first run's upload ends the loss.

**Open.** With `--append` the command never applies it again. A mark in the publisher's state, written before the upload, might cover
the rest. We have not tried that.

**Test.** An expected failure in tests/e2e/origin/test_open_mends.py.
