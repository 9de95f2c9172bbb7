# An origin that reached no other origin failed publishes

**Found.** An independent tester (a model) cut one origin from the other four. One publish in seven failed as
`blobs_missing`.

**Cause.** The origin reported that nobody has a page, which publishers take as final.

**Fix.** It pings first. If as many origins are silent as a blob has copies, it says `too_few_origins`, and the
publisher commits through another. With fewer silent, some holder would have answered. Letting the publisher ask every
origin was rejected: a stage that has really lapsed would cost a round of 20 origins.

**Test.** `test_an_origin_that_reaches_no_other_origin_fails_no_publish` in tests/e2e/origin/test_sick_origins.py.

**Cost and limits.** A round of pings before each `blobs_missing`.
