// Which files a table's newest version has, learnt from as few of its pages as will do.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <unordered_set>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::mirror {

// The rows of a table that lie in a range of one column. By default, all of them.
struct Stretch {
  const format::Column* column = nullptr;
  format::Bounds bounds;

  bool MayMeet(const auto& file_or_summary) const {
    if (column == nullptr) return true;
    const format::Bounds other = file_or_summary.BoundsOf(*column);
    // A file from before the column was added counts as null, though it may have one of that name.
    return format::MayOverlap(other, bounds) || (column->added_at > 1 && other.may_have_null);
  }
  bool operator==(const Stretch&) const = default;
};

// It remembers the files of each leaf that it has opened. Not thread-safe.
class TreeView {
 public:
  explicit TreeView(format::Tree tree) : tree_(std::move(tree)) {}

  const format::Tree& tree() const { return tree_; }

  // Moves to another version, and returns the files that one of the two has more often than the
  // other. It opens only pages that they don't share, and fails if a level has over `pages_max` of
  // those. After a failure the view is of no use.
  Result<std::vector<Digest>> Advance(const format::Tree& tree, format::PageSource& pages,
                                      size_t pages_max = SIZE_MAX);

  // Whether an opened leaf has the file.
  bool HasSeen(const Digest& file) const { return copies_.contains(file.Prefix()); }
  // Opens the leaves of the stretch, the last first, until one has the file. It passes over pages
  // for which `pages` gives null.
  Status Seek(const Digest& file, const Stretch& stretch, format::PageSource& pages);

  // Hands over the files of the stretch, the last first, for as long as `take` returns true.
  Status List(const Stretch& stretch, format::PageSource& pages,
              const std::function<bool(const format::FileEntry&)>& take) const;

 private:
  void Open(const format::Page& leaf);
  void Forget(const format::Page& page);
  Status SeekBelow(const Digest& page_id, const Digest& file, const Stretch& stretch,
                   format::PageSource& pages);

  format::Tree tree_;
  std::unordered_set<Digest> opened_;  // leaves, and pages below which every leaf is
  boost::unordered_flat_map<uint64_t, uint32_t> copies_;  // by the prefix of a file's id
};

}  // namespace lacuna::mirror
