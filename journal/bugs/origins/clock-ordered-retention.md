# A lost expiry overruled a later tag

**Found.** Our own notes admitted it, and an independent tester (a model) showed it with clocks an hour ahead.

**Cause.** Revisions were wall-clock times.

**Fix.** Their high bits now count the changes of the roster. An origin can bring back lost changes only if it was
forgotten, so all that the tier did since outranks them. Forgetting an origin in doubt counts as 100 changes, to outrank
those that were lost with it.

**Test.** `AChangeAfterAnOriginWasForgottenOutranksItsOwnWhateverTheClocks` in src/origin/catalog/records_test.cc.

**Cost and limits.** Revisions are no longer readable as times.
