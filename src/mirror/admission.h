// One fill's hold on the mirror.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/footer.h"
#include "mirror/types.h"

namespace lacuna::mirror {

// While it lives, none of its chunks is evicted, so keep it until the query's last read. The one
// exception is in upkeep/tenancy.h: after it, Read and Commit wait for room and find holes. Ending
// it without a Commit sets no bit. Thread-safe. Admissions share chunks: what one writes, all that
// need it can read and commit. Naming a chunk that was not given to Begin is kInvalid. Two
// tables may have the same file, and each then has a copy with holes of its own.
class Admission {
 public:
  virtual ~Admission() = default;

  // The chunks that the mirror can't supply now, to be fetched. Files with none are left out. It
  // shrinks with each Write, and grows again after damage or a failed sync.
  virtual std::vector<format::FileChunks> Wanted() const = 0;
  virtual bool Has(std::string_view table, const format::Footer& footer, uint32_t index) const = 0;
  // Set if the chunk is read from another file's copy, as after a compaction.
  virtual std::optional<Location> Borrowed(std::string_view table, const format::Footer& footer,
                                           uint32_t index) const = 0;
  // Set if the file lies in a segment. A chunk that is not borrowed is then that far behind its
  // offset in the source file.
  virtual std::optional<Location> InSegment(std::string_view /*table*/,
                                            const format::Footer& /*footer*/) const {
    return std::nullopt;
  }
  // What Begin found. `lacking` counts the first Wanted(), so here `held` includes what another
  // fill has only written.
  virtual const Coverage& coverage() const = 0;

  // How often it has got room again, after another query took it.
  virtual uint64_t reopenings() const { return 0; }

  // Writes in place and starts write-back, for each table that needs it. The chunk can then be
  // read, but is not yet held.
  virtual Status Write(const format::VerifiedChunk& chunk) = 0;

  // Fills `buffer`, which must be as long as the chunk, and checks it against the footer. Fails
  // with kMissing (chunk_absent) for a hole, and with kCorrupt (chunk_damaged) for a chunk that it
  // has just stopped holding. After either, fetch the chunk, Write it and Commit again.
  virtual Status Read(std::string_view table, const format::Footer& footer, uint32_t index,
                      std::span<char> buffer) = 0;

  // Reads every chunk that it has, and drops the damaged ones, so that one fetch can replace all.
  virtual Status DropDamaged() = 0;

  // Makes every chunk held, with its footer, in one durable step, or makes none. It touches no disk
  // if all are held already. It first reads back and checks each unheld chunk that did not come
  // through this Write. Fails with kMissing (fill_incomplete) if Wanted() is then not empty, and
  // with kIo or kNoSpace. It may be called again.
  virtual Status Commit() = 0;
};

}  // namespace lacuna::mirror
