// All that one query can reach: versions, their metadata, and fills of their chunks.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "fill/fill.h"
#include "format/file_entry.h"
#include "format/footer.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::query {

// The size of a scan that is too large to be one fill.
struct ScanSize {
  std::string table;
  uint64_t bytes_needed = 0;   // all the chunks that it reads
  uint64_t bytes_missing = 0;  // those of them that would be fetched
};

struct FooterRequest {
  std::string table;
  std::span<const format::FileEntry> files;  // Only their ids, sizes and row groups are used.
  std::span<const std::string> columns;      // as files store them
  // For Explain. Once the source has fetched enough footers to estimate the rest, it gives null
  // for those that it does not hold.
  bool sample = false;
};

struct LoadedFooters {
  // Each covers the columns (format/excerpt.h), and may have no others.
  std::vector<format::FooterPtr> footers;
  // What they count against EngineOptions::scan_footer_bytes_max: the memory of those that were
  // held, and the whole size of those that were fetched.
  uint64_t cost_bytes = 0;
};

// Before a VersionName given to Resolve: only the rows that were added since that version.
inline constexpr char kAddedSince = '+';

// One for each call of Engine::Run, which calls it from several threads at once and returns its
// errors unchanged. Whatever it returns must have been checked against the hash that names it.
class Source {
 public:
  virtual ~Source() = default;

  // For SHOW TABLES.
  virtual Result<std::vector<std::string>> ListTables() = 0;

  // Pins the version of each table for this query, and returns their roots in order. Names are in
  // lower case, and none is asked for twice. Most statements make one call, with all their tables.
  // A name may also be a VersionName, alone or after kAddedSince. Fails with kNotFound if one is
  // not a table.
  virtual Result<std::vector<std::shared_ptr<const format::Root>>> Resolve(
      std::span<const std::string> tables) = 0;

  // Results are in the order asked.
  virtual Result<std::vector<format::PagePtr>> Pages(const std::string& table,
                                                     std::span<const Digest> ids) = 0;
  virtual Result<LoadedFooters> Footers(const FooterRequest& request) = 0;

  // Starts a fill, or refuses it for its size before anything is fetched. `needs` is not empty and
  // names no file of a table twice. `stop` fires when the query is cancelled or has failed.
  virtual Result<std::unique_ptr<fill::Fill>> StartFill(std::vector<format::FileChunks> needs,
                                                        std::stop_token stop) = 0;

  // A scan whose footers don't fit in memory together is several fills. Before the first, the
  // engine adds up MissingBytes and asks CheckSize about the growing total, which fails as
  // StartFill would for a fill of that size.
  virtual Result<uint64_t> MissingBytes(std::span<const format::FileChunks> needs) = 0;
  virtual Status CheckSize(const ScanSize& size) = 0;

  // For each of `needs`, those of its chunks that a fill would have to fetch, in order.
  virtual Result<std::vector<std::vector<uint32_t>>> Lacking(
      std::span<const format::FileChunks> needs) {
    std::vector<std::vector<uint32_t>> all;
    for (const format::FileChunks& file : needs) all.push_back(file.chunks);
    return all;
  }

  // For a query that was refused as over_budget. From now on its fills only pass through the
  // mirror: each makes room for the next, and CheckSize does not count their total against the
  // budget. Returns how large each should be, or 0 if the refusal stands.
  virtual Result<uint64_t> BeginSeries() { return 0; }

  // Should the query lack chunks, a run with another Request::read_last may do without them.
  virtual void NoteJoinedScans(uint64_t /*count*/) {}

  // Offers to do without those of these chunks that no scan will read. If it returns true, the next
  // fill or Explain() leaves them out, and the source may fetch them once the query is answered.
  virtual Result<bool> Defer(std::span<const format::FileChunks> /*needs*/) { return false; }

  // In Mode::kExplain this takes the place of StartFill, and may be called several times.
  virtual Status Explain(std::span<const format::FileChunks> needs) = 0;
};

}  // namespace lacuna::query
