# The processor time of fetching and passing on

## Problem

At 10 Gbit/s a herd is limited by its hosts' cores. `bench_relay` is the roofline: one thread that takes chunks over TLS, hashes them,
writes them and passes them on. The goal was 1.2 times its processor time, and a cold p99 of 1.5 floors.

A profile of three hosts in such a herd, on tmpfs and a busy machine:

| Part | Share |
|---|---|
| Writing, most of it the kernel clearing fresh pages | 27% |
| SHA-256 | 14% |
| TCP, both ways | 13% |
| Page faults on chunk buffers | 9% |
| Our own code, of which no function has over 0.2% | 7% |
| Copies in user space | 5% |
| AES-GCM | 3% |
| Reading again to pass on | 3% |

## First attempt: buffers

Chunk buffers are reused (`base/spare_buffers.h`), up to 24 MiB, and freed when the host falls idle. Raising malloc's thresholds would
be shorter, but each arena would then keep that much for good.

Four hosts, fetching only, three runs in turn on a machine with twice as many busy threads as cores:

| | c472ea5 | Now |
|---|---|---|
| Page faults a GB | 78,000 to 94,000 | 29,000 to 38,000 |
| Processor time, s/GB | 4.4, 4.7, 5.6 | 4.6, 4.9, 3.7 |
| p99, in floors | 5.1, 3.4, 3.6 | 3.2, 3.4, 2.5 |

The bare relay took 3.3 s/GB there. On seven separate machines with uncapped links, both builds took about 6 s/GB.

The saving, about 5% by the profile, is below the noise.

## Second attempt: wake-ups and copies

- **A read waits for a good part of what is on its way.** A reply's length, or a slice's, says how much that is. `SO_RCVLOWAT` then
  holds the wake-up for up to 256 KiB or 10 ms. No message waits for it, since none can come in the middle of a slice.
- **A chunk is decrypted into its own buffer**, which saves two copies. Only a slice's first bytes pass through the link's.
- **A sender leaves 2 ms with the kernel**, and not 16 KiB, so it is not woken for every packet.
- **One thread writes to a file at a time.** The kernel allows no more, and the others spun: 7% of a profile on ext4.

## Third attempt: more than one core

The peers' loop is a strand, so the scheduler still needs no lock. When its thread is busy, up to three more join, at most half of the
cores, and streams encrypt and decrypt beside the strand (`net/transport/crew.h`). Storing has up to eight threads, and had two.

A loop for each link would need a second protocol between the links and the scheduler, and would cost a wake-up for each message at
1 Gbit/s too, where one thread is ample. Reads from origins would not have gained.

| A thread is busy if | Floors | s/GB | Sleeps a GB | Why not |
|---|---|---|---|---|
| It spends half of its time in TLS, by the clock | 3.2, as without help | 3.6 against 3.1 | 9,700 against 5,800 | Waiting for a core counted as work |
| It uses 80% of a core | 4.8, 5.1 | 2.5, 2.6 | 6,100, 6,700 | Beside other busy programs it never does |
| That, or it has not slept for 10 ms | 3.5, 4.0 | 3.0, 2.9 | 9,300, 9,000 | Chosen |
| `c472ea5` | 5.0, 3.9 | 2.8, 3.1 | 3,500, 4,200 | |

## Results

The table is from three hosts and an origin of 5 Gbit/s, fetching only, 356 MB a host on tmpfs. Each figure is the median of three
herds. The machine had 32 cores, and 50 busy threads for the first row and 85 to 95 for the rest. So these are only rough.

With one part of the second attempt left out at a time, one run each: waiting for more bytes saved 28% of the sleeps (13,500 to 9,700 a
GB) and 0.4 s/GB. The other three parts were within the noise of 0.4 s/GB. With no helping threads and the one scheduler, three runs
in turn with `51cab36` took 2.67, 2.37 and 2.47 s/GB against 2.42, 2.61 and 2.56. The bare relay took 1.9 to 3.0 on that machine.

Six hosts with 1.1 GB each had a p99 of 1.85 floors, in the one run at a moment with only about 20 other busy threads. With 445 MB it
was 2.2 and 2.4, against 2.3 and 2.5 for `51cab36`. libtorrent was not run.

**Neither goal is shown to be met, and no saving of processor time is shown.** In the run of 1.85 floors the hosts used 22 cores, so the
machine was the limit, and each took 4.6 s/GB:

| Part | Share |
|---|---|
| Writing to tmpfs | 22% |
| SHA-256 | 18% |
| The benchmark's router and queues, and TCP's input, in soft interrupts | 13% |
| Reading again to pass on, and its check | 7% |
| Wake-ups | 7% |
| Our own code | 6% |
| Copies in user space | 5% |
| AES-GCM | 4% |

The bare relay has no router to pay for, and works in one buffer that stays in its core's cache. Reading again took only 1.3% on ext4,
so no cache of recent chunks was built. Hashing two chunks at once might save a third or more of SHA-256, but OpenSSL has no call for
it, and we did not write our own. On ext4, a virtual machine's fresh memory took 35% of a profile, whatever the program does.

[The next attempt](fast-herd.md) replaced the helping threads, and found that they had cost more than the other changes saved.
