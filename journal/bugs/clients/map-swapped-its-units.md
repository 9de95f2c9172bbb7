# A map's key and value swapped their units of time

**Found** by an independent tester (a model), on 0.4.0 too. A client's `MAP(timestamp[ns], duration[ns])` arrived with the two types swapped.

**Cause.** Nanoseconds cross Arrow in disguise, and their true types are matched to the fields by counting. The engine's visitor has a map's key
and value as two arguments of one call, which the compiler may work out in either order.

**Fix.** `ReplacedInOrder` walks a type in the order of its fields. We first mended only the way in, and the test showed the same fault on the
way out. There a published map of nanoseconds to microseconds had got each other's unit. No other use of the visitor depends on its order.

**Test.** The two tests of maps in tests/e2e/python/test_python_inputs.py.
