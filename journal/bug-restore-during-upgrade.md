# An origin of 0.1.2 showed a part of a restore

**Found.** Our own notes admitted it, and an independent tester (a model) showed it.

**Cause.** That release ignores the keys that hide a restore until it is whole.

**Fix.** A restore is refused while a member that is up is of an earlier release, which its pings show.

**Test.** The suite has no earlier program, so this was tried by script with 0.2.0.

**Cost and limits.** No restore can be made in the middle of an upgrade.
