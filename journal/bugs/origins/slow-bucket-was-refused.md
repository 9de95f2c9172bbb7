# A slow, steady bucket was refused

**Found** by an independent tester (a model). A chunk of 24 MB at 2 MB/s was refused each time.

**Cause.** An origin sent nothing until it had checked a whole chunk, and gave up after 8 s because a host does after 10
s of silence.

**Fix.** While a chunk takes over 2 s, the reply goes on with up to 4 KB of it at a time, read apart. Those are compared
with the checked chunk before its last byte is sent. Cutting large chunks into unchecked pieces would have lost the
cache and the origin's check, and a new kind of reply would not have helped installed hosts.

**Cost.** One small request every 2 s for each reply that waits.

**Test.** `test_a_chunk_may_take_longer_than_a_host_bears_silence`.
