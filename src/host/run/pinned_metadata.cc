#include "host/run/pinned_metadata.h"

#include <algorithm>
#include <utility>

namespace lacuna::host {

void PinnedMetadata::Note(std::shared_ptr<const format::Root> root) {
  const MutexLock lock(mutex_);
  roots_.push_back(std::move(root));
}

void PinnedMetadata::Note(const std::string& table, std::span<const Digest> pages) {
  const MutexLock lock(mutex_);
  pages_.push_back({table, {pages.begin(), pages.end()}});
}

void PinnedMetadata::Note(const query::FooterRequest& request) {
  const MutexLock lock(mutex_);
  footers_.push_back({request.table,
                      {request.files.begin(), request.files.end()},
                      {request.columns.begin(), request.columns.end()}});
}

Status PinnedMetadata::Restore(mirror::Mirror& mirror, fill::Filler& filler,
                               const std::stop_token& stop) const {
  const MutexLock lock(mutex_);
  for (const auto& root : roots_) {
    if (!mirror.GetRoot(root->table, Sha256(root->Encode()))) LACUNA_TRY(mirror.PutRoot(*root));
  }
  for (const auto& [table, ids] : pages_) LACUNA_TRY(filler.Pages(table, ids, stop));
  for (const Footers& used : footers_) {
    const auto is_held = [&](const format::FileEntry& file) {
      return mirror.GetExcerpt(used.table, file.id, used.columns) != nullptr;
    };
    if (std::ranges::all_of(used.files, is_held)) continue;
    LACUNA_TRY(filler.Footers(used.table, used.files, used.columns, stop));
    if (std::ranges::all_of(used.files, is_held)) continue;
    return Fail(Code::kMissing, Reason::kOverBudget,
                "the disk budget has no room for the footers of {} that the pin needs, so it is "
                "incomplete; remove a pin or raise disk_budget, and fetch again",
                used.table);
  }
  return {};
}

}  // namespace lacuna::host
