# Workers opened their own files

**Found by** the project's own records, twice. Without Landlock, a worker or a decoder could read its node's key, and the host
only logged a warning. On a frozen file system no worker could make its folder, so once eight queries were stuck, all waited.

**Cause.** A confined process made its own scratch files. So it needed `openat`, which only Landlock can limit by path, and a
folder that existed before it was confined.

**Fix.** It asks the process that started it for each file, and gets a descriptor. The filter of system calls now allows
`openat` only for reading, and only under Landlock. A decoder never opens a file. The pool of folders is gone, and a worker that
has ended no longer counts against the memory while its query waits for the disk.

Refusing to start without Landlock was the other choice, but would stop every host on such a kernel. Forbidding files without
handing any over would refuse every spill.

**Cost.** One message for each spill. Without Landlock, the daemon reads every chunk and copies it over the worker's socket.

**Test.** `ConfinementDeathTest`, and `test_any_number_of_stuck_queries_take_no_folder`.
