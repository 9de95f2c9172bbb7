# A forgotten majority can offer an old version

**Found.** The model of recovery found it, and an independent tester (a model) showed it. Two of three origins are
paused and forgotten, and the rest commit. The rest then go down, the old etcd's disks return, and the two resume.

**Why no fix is possible.** The two origins, that etcd and a new host then hold exactly what they would after a long pause in
which nobody was forgotten. In that case they must answer, since one origin may be down. So no rule that they run can
tell the two apart. A lease would make every long pause wait for an operator, who would know no more than one who
follows the manual and stops the origins before forgetting them. A host that has seen the newer version does refuse.

We checked this again. Pauses are not the point, so an origin that distrusts itself after one would pass the test and
close nothing. Cut the two off instead, together with a new host and an etcd that goes on running. They see one origin
fail and nothing else, which the tier promises to survive. The operator's side sees two machines that are silent, as dead
ones are, and `--without` exists for just that. One of the two sides would have to stop for good.

Sites change nothing in this. Either of two sites must go on answering when the other is lost, and an operator may give
either up, so the one that is cut off with most of etcd can't know which has happened. We also weighed a lease for a
forgotten minority, which would stop answering once it had not heard enough origins for ten seconds. That closes only the
part of the hole that needs a minority to hold most of etcd, and it would refuse every latest query whenever most origins
are down, which the tier answers today. So it is a limit, and the manual says to stop origins before giving them up.

**Test.** It is an expected failure in tests/e2e/origin/test_open_catalog.py.
