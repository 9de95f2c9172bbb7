// The roots on this disk that lie beyond their tables' heads, so that nobody lists a table for
// them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "base/hash.h"
#include "base/mutex.h"

namespace lacuna::origin {

// Thread-safe, and only in memory. It may name roots that have since been removed.
class StoredRoots {
 public:
  using Roots = std::set<std::pair<uint64_t, Digest>>;  // With their numbers.

  // Ignores a page that is no root.
  void Note(const std::string& table, const Digest& id, std::string_view page);
  // `found` has each root with a higher number that was on the disk before this process began.
  void NoteSearched(const std::string& table, uint64_t above, Roots found);
  void ForgetThrough(const std::string& table, uint64_t number);
  // Absent if it takes a search of the disk to tell.
  std::optional<Roots> Above(const std::string& table, uint64_t number);

 private:
  struct Table {
    uint64_t known_above = UINT64_MAX;
    Roots roots;
  };

  Mutex mutex_;
  std::map<std::string, Table> tables_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
