# Tests felt each other through the disk

| Found by | What showed | Cause | Fix |
|---|---|---|---|
| CI | A host's summary had another `disk_budget` than its status | The default budget grows whenever another program frees space | test_fleet_view.py compares a fixed budget, and wants a default one between two readings of the status |
| Repeating the fault tests | The disk nearly filled | pytest keeps the folder of an expected failure, which takes up to 440 MB | tests/conftest.py deletes it |
| Reading | Seven tests of bad sectors passed with no bad sector, in 7 trials of 7 beside `unshare -m` | A new mount namespace keeps every disk mounted, so the next mount had the old blocks in its cache | `Disk.spoil` works on a copy, and requires that the file can't be read |

The product was right each time. We searched the tests for other readings of free space or memory. Each has a disk of its own, or a wide margin.
