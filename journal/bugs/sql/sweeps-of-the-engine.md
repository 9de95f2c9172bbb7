# Small faults that sweeps of the engine found

**Found.** We ran these sweeps to review the patches. Their scripts are not in this repository.

| Sweep | Found |
|---|---|
| 505 queries on uneven batches and nested values, under Valgrind | Nothing |
| 23,000 random nested, lateral and correlated queries with floats and `random()`, against PostgreSQL | One difference, where working it out showed PostgreSQL's answer to be wrong |
| 220,000 random expressions on extreme values with and without the optimizer, and 80,000 on a host | The first three rows below |
| About 1,000 forms of functions on columns, against the same on constants | The fourth |
| Deep and huge SQL, and 200 s of `torture.fuzz_host` | The fifth and sixth |

| Fault | Cause | Patch |
|---|---|---|
| `month(d) IS NULL` could be false for infinity | Statistics said that a part is null only if its time is | `date-part-of-infinity` |
| `BETWEEN` on lists or structs failed in a filter | Its fast path had no such case | `between-of-nested-values` |
| Internal errors for `date_sub` of eras, and a null list of names in `regexp_extract` | No check | `zoned-arithmetic`, `optional-arguments` |
| `parse_path` and its kin took options from a batch's first row | They assumed constants | `optional-arguments` |
| Half a million wildcards in `LIKE`, `GLOB` or a JSON path crashed the worker. In `GLOB`, `?` took a byte. | They recursed for each one | `long-patterns` |
| `lead` by the least `BIGINT` crashed | Its absolute value is negative | `window-wide-lead` |
| A filter on a list of random values kept lists that fail it | A `random()` in a lambda went unseen, so the call was copied | `volatile-filters-stay` |

**Test.** The cases of each patch in tests/e2e/query/test_engine_patches.py.
