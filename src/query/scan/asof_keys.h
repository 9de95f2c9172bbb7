// Prunes the right side of an ASOF join by the rows that its left side turns out to have.
//
// Take `left.time >= right.time`; for `<=`, "earlier" and "later" change places. A left row gets
// the latest right row that has its key and is not after it. Let the left rows of key k span the
// times first(k) to last(k), and let start(k) be the time that the row at first(k) gets. Then:
//
//   1. A right row whose key no left row has, or that is after every last(k), is nobody's match.
//   2. A later left row gets a row no earlier than start(k). And no right row of key k lies between
//      start(k) and first(k), or it would have been chosen. So a match is either at start(k), or at
//      or after first(k).
//
// Leaving out rows that are nobody's match changes no match, and keeping any of them does no harm.
// The same holds for `>`, with "not after" read as "before".
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "query/scan/asof_sieves.h"
#include "query/scan/join_keys.h"
#include "query/scan/scan_shape.h"
#include "query/scan/watch.h"

namespace lacuna::query {

// Watches the left side's keys, and then its time.
class AsofKeys : public Watcher {
 public:
  // A time, with bytes that sort from earlier to later.
  struct Moment {
    std::string order;
    duck::Value value;
  };
  struct Key {
    KeyRow values;
    Moment first;
  };
  struct TextHash : boost::hash<std::string_view> {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): the library's name
  };
  using Keys =
      boost::unordered_flat_map<std::string, Key, TextHash, std::equal_to<>>;  // by sort key

  // Each comparison has the right side's expression on its left. `finds_starts` says that step 2
  // may be used: `keys` are all of the join's, and the scan's matching rows are just the join's.
  AsofKeys(std::vector<KeyComparison> keys, KeyComparison time, bool finds_starts);

  bool Observe(duck::DataChunk& values) override;

  // Null if the left side has not finished. To find each start(k), it reads the key and time
  // columns of the scan `shape` backwards from the left side's times, in growing fills.
  ExpressionPtr ToCondition(duck::ClientContext& context, const ScanShape& shape) const;

 private:
  const std::vector<KeyComparison> comparisons_;
  const KeyComparison time_;
  const bool finds_starts_;
  std::optional<FirstsSieve> sieve_;

  mutable Mutex mutex_;
  std::optional<Keys> keys_ LACUNA_GUARDED_BY(mutex_) = Keys();  // empty once there are too many
  std::optional<Moment> last_ LACUNA_GUARDED_BY(mutex_);         // of all keys
};

}  // namespace lacuna::query
