# Repair with many copies in flight

## The problem

One thread received, hashed and synced one file after another, on one connection, at no more than 100 MB/s. Across 60 ms that gave 19 to
63 MB/s, or 15 to 20 tiny files a second. At three sites only the lost origin's neighbours repaired, all across the long link. By
extrapolation, a lost origin of 125 TB left its files at two copies for 46 hours. A joining origin took all its bytes from other sites.

## The parts

| Part | Job |
|---|---|
| `upkeep/chores` | Finds what is missing, how urgent it is and who has it, as before |
| `repair/schedule` | Chooses the next job and its source. It has no threads, clock or I/O, so `sim/repair` runs it too. |
| `repair/transfers` | Runs one job |
| `repair/copier` | Gives each job a thread. A job that ends starts the next, so no sweep or drop holds up the copying. |
| `store/assembly` | Puts a file together from pieces, and checks each chunk as it arrives |
| `store/leeway` | Says how fast repair may go beside hosts |

A file's footer comes first. It gives the file's size and every chunk's hash, so pieces can be cut between chunks, fetched from
several holders, and hashed on arrival. Both steps are calls that hosts make, so an origin of any release can be a source, and there is
no new route. A route that sent whole small files would have saved one round trip for each 64 of them.

Each file is still synced by itself, four at a time, and a job's files share one sync of their folder. `syncfs` would make that one call,
but it also waits for everyone else's writes, and the power-cut simulator has no such call.

Copies now arrive while the sweep runs. One that arrives after its version or its stage has ended would have nothing to explain it, and
would stay for good. It gets a stage that has already lapsed, so the sweep's rules are unchanged.
