// The columns of a live table that a subscription or a dashboard is reading as they come.
//
// A Predictor takes several rounds of four seconds to learn a habit. This knows after two queries,
// and forgets as quickly.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "base/clock.h"
#include "host/follow/predictor.h"

namespace lacuna::host::follow {

// Not thread-safe.
class LiveColumns {
 public:
  // A column is wanted once two queries within this time have read its new rows, until none has for
  // as long.
  static constexpr Duration kMemory = std::chrono::seconds(10);

  // Of one fill of a query, whose files are in the table's order. Returns whether it read only
  // columns that are wanted.
  bool Observe(const format::Root& root, std::span<const ChunksRead> reads,
               const FindFooter& excerpts, Deadline now);
  // As files store them, in lower case.
  std::set<std::string> Wanted(Deadline now) const;

 private:
  struct Column {
    uint64_t table_rows = 0;  // In the version at which it was last read.
    Digest last_file;
    Deadline read_at;
    Deadline wanted_until;
  };

  std::map<std::string, Column> columns_;
};

}  // namespace lacuna::host::follow
