// Helpers for tests and benchmarks that drive a mirror.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/format_testing.h"
#include "mirror/mirror.h"

namespace lacuna::mirror {

// Some chunks of a test file. With no `chunks`, all of them.
struct Wish {
  const format::TestFile* file = nullptr;
  std::vector<uint32_t> chunks;
  bool by_column = false;  // The mirror is given only an excerpt of the footer.

  format::FileChunks ToChunks(const std::string& table) const;
};

// Writes what the admission wants from the wishes' files, and returns how much that was.
Result<ChunkCount> Supply(Admission& admission, std::span<const Wish> wishes);

// Does what a query does: begins, fetches, commits, then reads and compares every chunk, fetching
// again what is damaged. Returns what it fetched.
Result<ChunkCount> RunQuery(Mirror& mirror, const std::string& table, std::span<const Wish> wishes);

// Answers from a table in memory, which must outlive it.
class TestVersions final : public VersionSource {
 public:
  explicit TestVersions(format::TestTable& table) : table_(table) {}

  Result<format::Root> Newest(const std::string& table) override;
  Result<std::vector<format::PagePtr>> Pages(const std::string& table,
                                             std::span<const Digest> ids) override;
  Result<std::vector<format::FooterPtr>> Footers(const std::string& table,
                                                 std::span<const format::FileEntry> files,
                                                 std::span<const std::string> columns) override;

  std::function<void()> after_newest;  // Called once Newest has chosen its root.
  size_t footers_given = 0;

 private:
  format::TestTable& table_;
};

// The real allocated bytes of everything below `folder`.
uint64_t AllocatedBytes(FileSystem& file_system, const Path& folder);

}  // namespace lacuna::mirror
