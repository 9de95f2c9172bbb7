# `sync` missed a correction of equal size within one second

**Found.** From public reports against other tools, repeated on ext4 with inodes of 128 bytes.

**Cause.** A file's note has its inode, size and times. Where the file system keeps whole seconds, a write in the second of the last
leaves all of them as they were.

**Options.** Git marks such an entry as unsure, and reads the file again next time. That compares the file's time with ours, which a
file server's clock can defeat. And a note is written only with a version, so a quiet table would read those files at every sync.

**Fix.** A sync that has files to read waits one step of the file system's clock after listing them: 2 s if a time has no fraction,
and else 20 ms. Any write with the listed times is then over, and any later one shows. No two clocks are compared.

**Cost.** That wait, only when something is new. A correction that an earlier release missed stays missed until the file is touched.

**Test.** tests/e2e/sync/test_sync_coarse_clocks.py.
