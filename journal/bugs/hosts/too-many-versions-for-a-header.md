# A reply that named 1,000 tables could not be read

`Lacuna-Versions` has about 85 bytes for each table, and Python's `http.client` stops at a line of 64 KiB.

| Option | Verdict |
|---|---|
| Leaving the header out above 8 KB, which every client reads | Programs that read it today for 100 to 750 tables would break |
| Several headers, or trailers | Node and curl limit their total |
| Only the body | CSV has no place for versions, and every answer must name them |
| **An id in the header, and a call that gives the list** | Chosen, only above 64 KiB or with `Prefer: return=minimal` |

A client that read longer headers, as curl and Go can, must now make that call. Test: tests/e2e/host/test_many_tables.py.
