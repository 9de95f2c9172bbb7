# One origin's dead or hung disk stopped everyone

**Found.** An independent tester (a model) shut down or froze the file system of one origin of five or eight. Publishes
failed or hung, some hosts were refused, repair stopped on all origins, and the status said `ok`.

**Cause.** Every wait on an origin ends when a ping fails, and pings touch no disk. SQLite also calls a failed read
corruption, which clients took for the whole tier's word.

**Fix.** Each origin writes and syncs a few bytes every second (`Pulse`). After two failures in a row, or one write
stuck for 10 s, an origin of a tier refuses publishers and other origins, pings included, and so is dead to all that
already handles a dead one. Hosts may still read from it. Errors about an origin's own files send a client to the next
origin. We began with a deadline on the survey's call, and took it out: a call with a deadline is not cancelled by a
failed ping, so a paused origin would have cost 20 s in place of 2.

**Test.** `test_the_tier_goes_round_an_origin_whose_disk_takes_no_writes` in tests/e2e/origin/test_sick_origins.py.

**Cost and limits.** One small sync a second on each origin. A publish that had reached a hung disk waits about 11 s. If
so many disks stall for 10 s that three copies can't be made, publishes now fail where they used to wait. An origin
whose disk has turned read-only is no source for repair.
