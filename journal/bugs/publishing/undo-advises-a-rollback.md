# An undone drop advised a needless rollback

**Found** by an independent tester (a model), on 0.4.0 too. The origin died just after `drop --undo` had landed. The command said that the name
had had commits since, and advised a rollback.

**Cause.** `IsOfLatestTable` says no on any error, so an outage reads as later commits.

**Open.** We have tried no fix. The tester hit the moment by killing the origin again and again, and there is no test yet.
