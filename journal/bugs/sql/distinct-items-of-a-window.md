# In a window, an aggregate with `DISTINCT` took its items in no order

**Found.** By us, while looking for the kin of [a moving `mode`'s ties](moving-mode-takes-a-later-tie.md). We compared 28 calls in
four frames with a join and `GROUP BY`. `list`, `string_agg`, `mode` and `arg_max` differed with `DISTINCT`. An independent
tester (a model) found it too, and that items which tie in the call's own `ORDER BY` came by chance, even under `GROUP BY`.

**Cause.** The engine merges the nodes of a tree, each sorted by where its values last occurred.

**Fix.** The window lists the items, and that list is sorted and then aggregated, once for each row. `arg_max` drops its
`DISTINCT`, which changes nothing, or refuses it if it takes several rows. An `ORDER BY` in the call would have been shorter, but
the engine then reads the whole frame for each row. A call that has an order gains the item as its last key.

**What failed.** The first fix also went by value over a sorted subquery, which a second tester showed. There a whole
partition now keeps each value's first row, as a group does. A moving frame goes by value, which changes small ones that were in order.

**Cost.** On a busy machine, 200,000 rows with 500 items each went from 2.4 s to over 15 s.

**Test.** tests/e2e/query/test_ties_in_frames.py.
