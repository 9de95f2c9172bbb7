# What no tier can avoid

Four known issues of the origins were called impossible to fix. Each argument below gives two situations that look the same to the
program and need different answers, and says what part could be avoided after all. Unless another is named, the tests are in
tests/e2e/origin/test_limits_of_a_tier.py.

## Origins that were given up, and still run

Take origins A, B and C. B and C are cut off from A, with most of etcd. The operator gives them up with `cluster recover --without`, and A goes on
with a new etcd. Now take the same cut, in which A has simply died. B and C get the same messages in both, and so does a new host that reaches
only them. In the second they must answer, since a tier bears the loss of any one origin. So in the first they give a replaced version as the latest.

A lease that they must renew with A would stop them in both. Refusing to give up origins that could still vouch would leave no way on after the
loss of two disks out of three. The same holds for one origin of three that starts beside its old etcd while the other two are down.

**Avoidable, and fixed.** The argument lasts only while no message arrives. In 0.5.0 such an origin went on after the others were back. It
now [stops once it reaches any origin that knows](tier-ids.md#a-forgotten-origin-with-an-old-etcd), and remembers that. A host that has seen the later version refuses all along.

## Three origins lost at once

A file has three copies, so some three origins hold all of them. More copies or an erasure code change the number, and
[copysets](copysets.md) make the loss rarer and larger, but any scheme that stores a file on fewer than all origins has such a set.
What a program can avoid is a wrong answer, and giving the file up too soon. The query is refused, and all is whole again once one of the three returns.

## Most clocks ahead

A version is committed while most origins' clocks show next month, and the origins are then off until that date has passed. Or the
machines are off for a month, commit with right clocks, and are off for another day. Their disks and clocks are the same in both, since uptime does not
outlast a restart of the machine. A time in the middle of that month names the new version in the first, and the old one in the second.

**Avoidable, and fixed.** Within one boot an origin does see its clock jump against its uptime. We first decided against using that, since a
virtual machine that was paused makes the same jump, and its skipped times are sound. But a refusal is better than a wrong version, so such
times are [now refused](bugs/origins/jump-that-stood.md). Across a reboot a time means the time on most origins' clocks, which `lacuna log` shows.
Tokens, numbers and the latest version don't depend on any clock. The test is the last of tests/e2e/origin/test_wrong_clocks.py.

## A revoked origin

A node that has not received the list of revocations is in the same state as one for which no list was made, so it must go on accepting the
certificate. A list that expires would end that, but would stop the whole cluster whenever the authority, which is kept offline, is late.
Lacuna's nodes pass the list on within seconds and close open connections, and a host that has heard no origin for 30 seconds stops serving peers.

etcd is another program. It checks its list only when a connection opens, and has no call that closes one. The shipped unit
restarts a member when its list changes, which tests/e2e/project/test_deploy.py checks. Whoever runs etcd in another way must restart it.
