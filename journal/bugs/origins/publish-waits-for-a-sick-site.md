# A publish waited long for a site that was lossy or silent

**Found.** In tests of sites behind a router that dropped half of one site's packets, or all.

**Lossy: 10 to 23 s.** The committing origin asked a peer for its copies while that was well, and went on waiting after it had
turned unwell. Such calls now end then (`Patience::while_well`), and another origin takes the copy. In four rounds of 16 s on a busy
machine, the slowest of 77 publishes took 6.1 s.

**One of two sites silent: 76 s to fail, and "may or may not have been made".** Once the live origins had refused, the publisher
sent its commit to each silent one in turn. That put it in doubt, so it went round for 15 s more, and all of that again within
`origin_wait`. Origins that are thought to be down must now answer a ping first, all at once. It fails after 41 s, of which 30 are
`origin_wait`, and says that nothing was committed.

**Test.** tests/e2e/origin/test_confirming_across_sites.py has the second. The first is a matter of time, which the history
checker's `--timed` judges.
