#include "origin/store/stored_roots.h"

#include <algorithm>

#include "format/root.h"

namespace lacuna::origin {

void StoredRoots::Note(const std::string& table, const Digest& id, std::string_view page) {
  const Result<format::Root> root = format::Root::Parse(page);
  if (!root) return;
  const MutexLock lock(mutex_);
  tables_[table].roots.emplace(root->number, id);
}

void StoredRoots::NoteSearched(const std::string& table, uint64_t above, Roots found) {
  const MutexLock lock(mutex_);
  auto& [known_above, roots] = tables_[table];
  roots.merge(found);
  known_above = std::min(known_above, above);
}

void StoredRoots::ForgetThrough(const std::string& table, uint64_t number) {
  const MutexLock lock(mutex_);
  auto& [known_above, roots] = tables_[table];
  known_above = std::max(known_above, number);
  roots.erase(roots.begin(), roots.lower_bound({number + 1, {}}));
}

std::optional<StoredRoots::Roots> StoredRoots::Above(const std::string& table, uint64_t number) {
  const MutexLock lock(mutex_);
  const auto& [known_above, roots] = tables_[table];
  if (number < known_above) return std::nullopt;
  return Roots(roots.lower_bound({number + 1, {}}), roots.end());
}

}  // namespace lacuna::origin
