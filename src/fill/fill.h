// One fill: all the chunks that one query lacks, fetched in the background and held all together
// or not at all.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace lacuna::fill {

// Counts the chunks given to Filler::Start. Once all have arrived, needed = held + carried +
// missing, and missing = from origins + from peers. A chunk that is found damaged counts as missing
// once more.
struct FillProgress {
  uint64_t chunks_needed = 0;
  uint64_t chunks_missing = 0;  // Neither held nor carried over at the start.
  uint64_t chunks_arrived = 0;  // Of the missing ones, so far.
  uint64_t bytes_needed = 0;
  uint64_t bytes_held = 0;
  uint64_t bytes_carried = 0;
  uint64_t bytes_missing = 0;
  // So far. A transfer that two fills share counts in both.
  uint64_t bytes_from_origins = 0;
  uint64_t bytes_from_peers = 0;
};

struct RowGroupRef {
  size_t file = 0;  // A place in the list given to Filler::Start.
  uint32_t row_group = 0;

  bool operator==(const RowGroupRef&) const = default;
};

// A held chunk that is read from another file's copy, as after a compaction.
struct BorrowedChunk {
  // In place of a chunk: the whole file lies in a segment, from `offset` on.
  static constexpr uint32_t kWholeFile = UINT32_MAX;

  size_t file = 0;
  uint32_t chunk = 0;
  std::string lender;  // a name in the mirror's folder
  uint64_t offset = 0;
};

// Thread-safe. It pins its chunks while it exists. Destroying it before Finish() has succeeded
// gives up its transfers and leaves nothing newly held.
//
// A call fails with kMissing (a refusal, with its reason and advice), kDenied, or kCancelled once
// the stop token given to Filler::Start has fired. After one failure every wait fails.
class Fill {
 public:
  virtual ~Fill() = default;

  // Copies a chunk into `buffer`, which has exactly its length, and checks it there. Waits for it
  // to arrive, and fetches it again if the local copy is damaged. `file` is a place in the list
  // given to Filler::Start, and `chunk` must be one of those listed there.
  virtual Status Read(size_t file, uint32_t chunk, std::span<char> buffer) = 0;

  // Waits for a row group whose listed chunks can all be read without waiting. Each is returned
  // once, and then nothing. Chunks arrive roughly in the order listed, so a scan may ignore this.
  virtual Result<std::optional<RowGroupRef>> NextComplete() = 0;
  // The same, but it returns all that are ready. It is empty only at the end.
  virtual Result<std::vector<RowGroupRef>> TakeComplete() {
    LACUNA_ASSIGN(const std::optional<RowGroupRef> next, NextComplete());
    return next ? std::vector{*next} : std::vector<RowGroupRef>();
  }

  virtual FillProgress Progress() const = 0;
  // For a reader that opens the mirror's files itself. Other chunks lie at their own offsets.
  virtual std::vector<BorrowedChunk> Borrowed() const { return {}; }

  // Before damaged chunks are fetched again, `check` is given their size, and its error ends the
  // fill. Call this before any other method.
  using RefetchCheck = std::function<Status(uint64_t bytes)>;
  virtual void CheckRefetchesWith(const RefetchCheck& /*check*/) {}

  // Waits for every chunk, then makes them all durable and held. It may be called again, and
  // Read() still works afterwards.
  virtual Status Finish() = 0;
};

}  // namespace lacuna::fill
