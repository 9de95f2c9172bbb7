// Time zones, from the database in DuckDB's own library. SQL and output both use it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace lacuna::query {

// A zone's offsets from UTC. All times here are seconds since 1970.
class Zone {
 public:
  // The offset that holds from `begin` up to `end`.
  struct Span {
    int64_t begin = 0;
    int64_t end = 0;
    int64_t offset = 0;
  };

  // Throws duckdb::Exception for a name that is unknown, or is an ambiguous abbreviation. The zone
  // lives as long as the process. Thread-safe.
  static const Zone& Named(const std::string& name);

  // `spans` are in order, and reach from the earliest time to the year 2500.
  explicit Zone(std::vector<Span> spans);

  Span SpanAt(int64_t instant) const;
  // Of a wall-clock time. As in DuckDB, one that comes twice is the later, and one that is skipped
  // has the offset from before the change.
  int64_t OffsetOfLocal(int64_t local) const;

 private:
  std::vector<Span> spans_;
};

// Finds offsets quickly where one time is near the last. Not thread-safe.
class WallClock {
 public:
  explicit WallClock(const Zone& zone) : zone_(&zone) {}

  int64_t OffsetAt(int64_t instant) {
    if (instant < span_.begin || instant >= span_.end) span_ = zone_->SpanAt(instant);
    return span_.offset;
  }

 private:
  const Zone* zone_;
  Zone::Span span_;
};

}  // namespace lacuna::query
