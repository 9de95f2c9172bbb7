# Sick disks held up backups, sweeps and an upgraded origin

**Found.** By reading the code of [an earlier fix](origin-with-sick-disk.md). Each was then shown on real processes.

| What happened | Cause | Fix |
|---|---|---|
| While no origin's disk took writes, `backup`, `export` and `cluster status` waited and then failed | Such an origin refused everything but hosts | It serves a command's reads too |
| One origin whose reads hung stopped the others' sweeps and repair for an hour | It answered pings, and only a failed ping ended the wait | Calls that read blobs also end after a silence of 20 s, and 10 ms for each blob |
| An origin that was upgraded on a full disk confirmed no version | It first had to store which etcd it follows | That note goes with the next flush. Only a move to another etcd waits for the disk. |

**Test.** tests/e2e/origin/test_sick_origins.py has one for each.

**Cost and limits.** An origin whose reads hang while its writes work slows each survey, and the status does not name it. A call that
has another origin copy files still waits for up to an hour. An origin that can store nothing from its upgrade until after a move to
another etcd does not know that it has moved, as under 0.2.0.
