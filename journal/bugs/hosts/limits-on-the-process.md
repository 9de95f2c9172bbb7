# Limits on its process or its machine stopped a host

Models found these, from other tools' bug reports and from the code.

| What happened | Cause | Fix |
|---|---|---|
| Under `ulimit -f`, a query of a large file ended the host | A sparse file has its source's length, and SIGXFSZ was not ignored | Every command ignores that signal. The query fails, and its message names the limit. |
| Under `ulimit -v`, a query that could spill was refused | The default `memory_limit` heeded only the machine and the control group | It is at most a quarter of that limit, which also counts addresses that are only reserved |
| Under a disk quota, a host never evicted, and refused every cold query | The default budget was half of the whole disk's free space | It also goes by the user's quota and a btrfs subvolume's. With any other quota, the refusal says to set a budget. |
| With 250 free inodes, a host took them all | Its limit on files started at 1,024, whatever the disk had | The limit starts at what is held, and grows to half of the inodes |
| A refusal waited for a log on a frozen disk | `poll` calls a file always ready, so the write blocked | A daemon's thread writes a log file. A line waits 0.2 s for it at most. |
| A host with an expired certificate did not start, so its pins were out of reach | Every node checked its own certificate at the start | A host only warns of an expiry. Origins and peers refuse it as before. |

Evicting when a write meets a quota would cover every kind of quota. We did not build it, since an eviction must first be recorded,
and that write meets the quota too. Only the btrfs quota is tested: our machines' kernel has no format for users' quotas.

We did not use spdlog's asynchronous logger. It never waits for a line, so a crash would lose the lines that explain it.

**Tests.** tests/e2e/host/test_process_limits.py and tests/e2e/mirror/test_sick_disks.py.
