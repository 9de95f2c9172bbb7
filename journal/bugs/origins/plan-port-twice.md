# `cluster plan` let two nodes listen on one port

**Found.** An independent tester (a model), with `0.0.0.0:9700` and `127.0.0.1:9700` on one machine. The same tester
found that the manual wrongly let an origin's certificate restore.

**Cause.** A wildcard was taken for the machine's listed address alone.

**Fix.** It takes the port on all of the machine's addresses. The manual's sentence is mended.

**Test.** `test_plan_refuses_what_a_node_would` in tests/e2e/cli/test_bad_input.py.
