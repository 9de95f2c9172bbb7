# One heartbeat

## The problem

A host had three pollers, each with its own idea of who the origins are.

| Poller | Asked | Fault |
|---|---|---|
| Revocations, every 5 s | The origins in its settings | Once those were gone it heard nothing, while queries went on through origins that it had learnt of. It kept serving the outcast. |
| Drops, every 30 s | Any origin, by a head check | Origins count head checks to spot a herd, so 30 idle hosts looked like a crowd of one. |
| Notices, waiting up to 20 s | One member | A hung origin looks like one with no news, so news could be 25 s late. |

What the host had learnt was lost at each restart, after which it could not find the tier at all.

## Telling a hung origin from a quiet one

The target was news within 5 s while an origin hangs, with fewer than 15 requests a minute. The options were weighed on
paper, and only the last was built.

| Option | Why not |
|---|---|
| Wait 4 s, not 20 | 15 requests a minute, and a hang is noticed after 4 s plus a margin |
| Wait at two origins | Twice the connections, and a publisher that holds its commit would count each host twice |
| TCP keep-alives | The kernel of a paused process answers them |
| **The origin sends a space each second until the reply** | Chosen. JSON allows it, so there is no framing. |

After 2.5 s of silence the host goes to the next member. After three silent origins in a row it suspects its own link and
allows 15 s, or a very slow one would never finish a handshake. At 4,000 hosts each of 20 origins sends 200 pulses a second.
That is arithmetic, and was not measured.

## What it carries

The request has the host's notices, as before, and three *marks*: the digest of its revocations, the revision of the members,
and a hash of the drops whose grace has ended. The origin replies when any differs, and the host then asks for the thing itself
by the call that already existed. So the heartbeat is only a hint, and decides nothing. The look for drops is sent as spare
work, which no origin counts into a crowd. It is repeated at each beat while a pin keeps part of a dropped table.

Origins compared revocations one at a time, so one could spend 5 s on a hung neighbour. One that learns of a revocation now
also tells all the others at once.

| Four origins, and the host's own is paused. Three runs on one busy machine. | c472ea5 | Now |
|---|---|---|
| From the pause to the host's news of a publish, of which the publish took 3.0 s | 6.6 to 9.8 s | 3.0 to 3.2 s |
| From a list being put on another origin to the host obeying it | 3.8 to 5.0 s | 2.1 to 2.2 s |
| Requests a minute from an idle host that follows a table | 17.5 | 3 |

The older release's worst is 25 s, for a pause at the start of a wait.

## Details that mattered

- A host moves to another origin each minute, so that an origin which is itself the outcast can't keep the news from it. An
  origin counted a follower for 25 s after its last request, so with 4,000 hosts on the move every held commit would have waited
  for some that had left. An origin now forgets a follower when it replies with no news of its tables.
- An origin that has lost the catalog still passes on revocations. It sends listeners away only after 1.5 s, or each election
  in etcd would cost 4,000 handshakes.
- The members are kept in the data folder, and used as further seeds. They are ignored if the settings name none of the kept
  addresses, since an operator who points a host at a restored tier does not want it to find the old one.
- An origin of c472ea5 has no heartbeat. The host then asks it for each thing in turn around a plain wait for notices, so a
  revocation can be 20 s late until that origin is upgraded.

## An idle host that stays put

[A revoked origin](bugs/origins/revoked-origin-trusted.md) had led us to add a comparison of revocations with another origin
every 4 s. With the move each minute, an idle host sent 18 requests and made 16 handshakes a minute. At 10,000 hosts that is 2,700
handshakes a second. The next origin was also always the next by address, so a dead origin's hosts all went to one neighbour.

| Option | Verdict |
|---|---|
| Compare less often | Revocation gets slower by as much |
| Keep a connection to every origin, and go on asking | No handshakes, but still 15 requests a minute, and 480,000 connections |
| Have the host's origin prove that the others still accept it | It needs signed, dated statements, and so hosts' clocks |
| **Keep a request waiting at two more origins** | Chosen, and the only one built |

Such a *standby* request waits 10 minutes, with the same pulse each second, and returns as soon as a mark changes. That makes 3.2
requests a minute, and news comes within a second where it took up to 4. Two standbys match the tier's promise for any two origins.
Three origins that all lie can keep a host in the dark, which the rotation would have ended; the manual says what to do then. An
honest outcast is refused by the others, and so says that it is `isolated`, and hosts leave it.

A command that goes on running does the same at three origins. It used to compare with seven every 4 s, which came to 180 requests a
second for 100 connected publishers.

Each host now tries the origins in a random order of its own. Hosts don't move back to an origin that returns. After a rolling
restart the last origin therefore has few listeners. We left that, since one origin has borne 16,000.
