// Reads a few columns of some row groups ahead of a scan, to learn which ones the scan needs.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "query/scan/wave.h"

namespace lacuna::query {

// Waves start with one row group, and double up to this many.
inline constexpr uint64_t kWaveRowGroupsMax = 2048;

// Calls `work` on each of at most so many threads, and throws what any call threw.
void RunBesideEngine(duck::ClientContext& context, size_t threads_max,
                     const std::function<void()>& work);

class Examiner {
 public:
  // Given the values on some matching rows of row group `place`. Returns whether to go on with it.
  using Visitor = std::function<bool(size_t place, duck::DataChunk& values)>;

  // It fetches only the columns that `values`, and the filters and conditions of `shape`, use.
  Examiner(duck::ClientContext& context, ScanShape shape, std::vector<Condition> values);

  // Makes one fill, or a series. `visit` is called from several threads, but from one for each row
  // group. Those that are marked in `unread` are only fetched.
  void Examine(std::vector<RowGroup> row_groups, const Visitor& visit,
               const std::vector<bool>& unread = {}) const;

  // What it reads.
  const ScanShape& shape() const { return shape_; }

 private:
  void ExamineWave(const Wave& wave, size_t first_place, const Visitor& visit,
                   const std::vector<bool>& unread) const;

  duck::ClientContext& context_;
  ScanShape shape_;
  std::vector<Condition> values_;
};

}  // namespace lacuna::query
