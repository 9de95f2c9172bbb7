# Two tests failed rarely, and each hid a fault of the product

One CI run met both, after several had passed. Its output ended with the builds that run beside the tests, so it showed neither.
The folder that pytest keeps of a failed test named the first. The second showed only as a run that was 3,600 s too long.

| What showed | Cause | Fix |
|---|---|---|
| The steps for a dead machine timed out at `etcdctl member remove` | The dead member had been the leader, and etcd drops a change that is proposed before the election. The test's query used to wait that out, but head checks no longer need etcd. | The steps wait until etcd is healthy. The test makes the dead member the leader, and failed without that line. |
| Then, in 2 runs of 9, `cluster forget` said that the standing had changed | The command read the seat's revision from the new origin, which had not caught up and knew of no seats | An origin reads that from the catalog, as the change itself does |
| `QueriesThatEachHoldOneFillAndWantAnotherAllEnd` slept for its whole `room_wait`, an hour | The first in the queue for room counted the queue after its attempt, and so missed a query that had joined during it. On a host, both would stall for `room_wait`. | It notes the queue's changes before the attempt |

We first suspected the mock origins, which also sleep for an hour. Looping every test with such a wait under load, with a stack trace
of any that took over 200 s, gave the answer in six minutes. A unit test now has a time limit, and CI's output ends with its failure.

A third came up under load. For a moment after its database was rebuilt, a host's `status` called a pin complete, since nobody had yet looked.
Until the keeper of pins has looked, `status` now does so itself.
