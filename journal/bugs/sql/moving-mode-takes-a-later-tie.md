# In a moving frame, `mode` took a later one of the values that tie

**Found.** An independent tester (a model). The frame 100, 400, 400, 100 gave 400, and equal frames gave different answers.

**Cause.** The engine keeps counts as the frame moves. It kept its last answer until another value passed it, and did not
move a value's first row when that row left. For nested values it merged positions that were each counted from 0.

**Fix.** A patch treats that position as a lower bound, and looks for the true one only when it would decide. Sorting each
frame needed no patch, but takes quadratic time in a growing frame.

**Cost.** In a frame that has lost rows, a tie with an earlier value looks through all values again. At first it did so
[in a growing frame too](running-mode-was-quadratic.md). Random values take as long as before.

**Test.** tests/e2e/query/test_ties_in_frames.py, with Python as the oracle.
