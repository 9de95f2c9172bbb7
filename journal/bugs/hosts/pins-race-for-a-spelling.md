# Two fetches at once made pins whose names differed only in case

The name was checked before the fetch, and saved after it. The store of pins now checks it again under the lock that saves it, so the slower
fetch fails as `name_conflict`.

Test: `OfTwoNamesThatDifferInCaseOnlyTheFirstToBeSavedIsAPin` in src/mirror/pins_test.cc.
