# A slow commit could starve beside busy jobs

**Found.** An independent tester (a model) saw a joint commit take 190 s. The first fix covered only live tables.

**Cause.** A turn held back appends and those who had lost a race. Any other first try landed in it, and its holder lost again.

**Fix.** Every drafted commit to an existing table waits for a turn. It drafts and uploads first, so that turn lasts for one
request. Having the origin refuse a commit outside its turn would cost no request, but 0.4.0's commits don't name their turns.

**Cost.** Two more small requests for each such commit. One that dies between them holds up the others for 2 s. Publishers
of 0.4.0 still go out of turn, and a draft that takes over a minute outlasts the longest turn.

**Test.** `test_no_first_try_lands_in_the_turn_of_a_slower_commit` in tests/e2e/origin/test_commit_queue.py.
