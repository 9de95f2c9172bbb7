# A slow origin made a tag or a number give another version

**Found.** An independent tester (a model) paused the origin for 2 s as `fetch --pin TAG` began, and the pin got the
latest. Over a slow link, `t@2` gave a discarded history.

**Cause.** A second of silence, or 100 ms after an earlier one, was taken for "no such tag" and for being offline.

**Fix.** A question that can change the version waits 5 s, as a head check does. After that much silence the host is
hasty, but only until a question that it repeats in the background is answered. A fetch that read the latest without
word of the tag asks again, and runs again at the tag or is refused.

Our first version made a fetch wait 5 s for the tag and 5 more for the latest, so that silence now counts towards the head
check's limit. A pin also asked for each tag of its versions in turn, which took minutes for thousands, and now asks once.

**Test.** `test_a_pin_named_like_a_tag_gets_its_version_through_a_short_silence` and
`test_a_number_means_what_a_slow_origin_says` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** Where packets vanish, the first query of a pin or number waits 5 s and not 1. A pin that 0.2.0 got
wrong fails as `name_conflict` once the host is online.
