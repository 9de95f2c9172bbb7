// The bounds of a file or a tree, for asking about many columns. Their own BoundsOf reads the whole
// set for each, which is quadratic in a wide table.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "format/file_entry.h"

namespace lacuna::publish {

class BoundsIndex {
 public:
  explicit BoundsIndex(const format::FileEntry& file)
      : written_at_(file.written_at), by_id_(file.bounds.All()) {}
  explicit BoundsIndex(const format::Summary& tree)
      : written_at_(tree.written_at_max), by_id_(tree.bounds.All()) {}

  format::Bounds Of(const format::Column& column) const {
    if (written_at_ < column.added_at) return format::Bounds::AllNull();
    const auto found = std::ranges::lower_bound(by_id_, column.id, {}, &Entry::first);
    return found != by_id_.end() && found->first == column.id ? found->second : format::Bounds();
  }

 private:
  using Entry = std::pair<uint32_t, format::Bounds>;

  uint64_t written_at_;
  std::vector<Entry> by_id_;
};

}  // namespace lacuna::publish
