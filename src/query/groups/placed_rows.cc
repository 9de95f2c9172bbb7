#include "query/groups/placed_rows.h"

#include "base/result.h"
#include "query/simd/arithmetic.h"

namespace lacuna::query {

// NOLINTNEXTLINE(*-member-init): only the runs that are counted are read
PlacedRows::PlacedRows(std::span<const uint32_t> by_row) : groups(by_row) {
  LACUNA_CHECK(size() <= STANDARD_VECTOR_SIZE);
  const size_t changes = simd::CountChanges(groups);
  if ((changes + 1) * kRunRowsMin > size()) return;
  uint32_t begin = 0;
  for (; run_count_ < changes; ++run_count_) {
    uint32_t end = begin + 1;
    while (groups[end] == groups[begin]) ++end;
    room_[run_count_] = {groups[begin], begin, end};
    begin = end;
  }
  room_[run_count_++] = {groups[begin], begin, static_cast<uint32_t>(size())};
}

}  // namespace lacuna::query
