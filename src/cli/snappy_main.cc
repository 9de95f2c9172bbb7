// Arrow and the engine each bring a copy of snappy, and the engine's takes under half the time. The
// program's own symbols come before a library's, so this gives Arrow the engine's.
// See journal/re-encoding.md.
#include <cstddef>

// Its header has the same name as the other's.
namespace duckdb_snappy {
bool RawUncompress(const char* compressed, size_t length, char* uncompressed);
}  // namespace duckdb_snappy

namespace snappy {

// NOLINTNEXTLINE(misc-use-internal-linkage): Arrow calls it.
bool RawUncompress(const char* compressed, size_t length, char* uncompressed) {
  return duckdb_snappy::RawUncompress(compressed, length, uncompressed);
}

}  // namespace snappy
