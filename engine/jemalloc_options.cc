// jemalloc reads this when it starts. Blocks of up to 256 MiB are reused, and freed pages go back
// to the system after a second.
extern "C" {
const char* localmalloc_conf =
    "oversize_threshold:268435456,dirty_decay_ms:1000,muzzy_decay_ms:1000";
}
