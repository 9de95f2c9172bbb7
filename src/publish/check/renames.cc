#include "publish/check/renames.h"

#include <algorithm>

#include "publish/change/advice.h"

namespace lacuna::publish {
namespace {

Suspicion Suspect(const Table& table, const Drift& drift,
                  std::span<const format::FileEntry> files) {
  const auto has_folder = [](const std::string& name) { return name.find('/') != name.npos; };
  const bool in_folders = std::ranges::any_of(files, has_folder, &format::FileEntry::name);
  const std::string again =
      std::format("ORIGINAL{} --remove NAME", in_folders ? " --base DIR" : "");
  const std::string& column = drift.added.front();
  const bool pair = drift.absent.size() == 1 && drift.added.size() == 1;
  const std::string rename = pair ? Quoted(drift.absent.front() + "=" + column) : "OLD=NEW";
  return {kRenamedColumn, column,
          drift.Text() + ", so a renamed column's values may be split between two",
          std::format("drop the new name with {}, and publish each file that has it again with {}; "
                      "or confirm that the columns differ with {}",
                      Command(table, "--drop-column " + Quoted(column)),
                      Command(table, again + " --rename-column " + rename),
                      Command(table, "--allow-column-changes"))};
}

}  // namespace

void RenameFinder::See(size_t place, const format::Footer& footer) {
  Supply supply = SupplyOf(root_.columns, files_[place], footer);
  const MutexLock lock(mutex_);
  supplies_[place] = &*distinct_.insert(std::move(supply)).first;
}

std::vector<Finding> RenameFinder::Findings(const Table& table) const {
  std::vector<Finding> findings;
  if (files_.empty() || files_.size() != root_.tree.summary.files) return findings;
  const Supply* before = supplies_.front();
  Supply known = *before;
  Supply recent;
  for (size_t i = 1; i < files_.size(); ++i) {
    const uint64_t previous = files_[i - 1].written_at;
    if (WasAccepted(root_, previous)) recent.clear();
    if (supplies_[i] == before) continue;
    Drift drift = FindDrift(*before, *supplies_[i], known, recent);
    std::erase_if(drift.added, [&](const std::string& name) {
      const format::Column* column = format::FindColumn(root_.columns, name);
      if (column != nullptr) return WasAccepted(root_, column->added_at);
      // A field has no date of its own, and a merged file has that of its newest input.
      const uint64_t written_at = files_[i].written_at;
      return LastAccepted(root_, written_at) >= std::min(previous + 1, written_at);
    });
    if (drift.ambiguous()) findings.push_back({files_[i].name, Suspect(table, drift, files_)});
    if (files_[i].live_rows() > 0) before = supplies_[i];
  }
  return findings;
}

}  // namespace lacuna::publish
