#include "origin/bucket/reaper.h"

#include <algorithm>
#include <map>

namespace lacuna::origin {
namespace {

constexpr size_t kObjectsPerStep = 256;
constexpr int kTriesPerGrace = 8;

}  // namespace

Result<bool> Reaper::ReviewSome() {
  if (!reviewed_through_) return false;
  LACUNA_ASSIGN(const std::vector<TableFile> files, log_.FilesAfter(*reviewed_through_));
  for (const TableFile& file : files) LACUNA_TRY(stubs_.UseOf(file));
  reviewed_through_ = files.empty() ? std::nullopt : std::optional(files.back());
  return true;
}

Result<Reaper::Entries> Reaper::Judge(const Entries& entries) {
  if (entries.empty()) return Entries();
  const std::string& table = entries.front().file.table;
  std::vector<Digest> files;
  files.reserve(entries.size());
  for (const ObjectLog::Entry& entry : entries) files.push_back(entry.file.id);
  LACUNA_ASSIGN(const std::vector<bool> wanted, wanted_(table, files));
  std::vector<TierUse> uses = stubs_.AskAll(table, files);
  Entries free;
  for (size_t i = 0; i < entries.size(); ++i) {
    uses[i].wanted = wanted.at(i);
    const ObjectFate fate =
        FateOf(entries[i].object, uses[i], grace_ / std::chrono::milliseconds(1));
    if (fate == ObjectFate::kForget) LACUNA_TRY(log_.Forget(entries[i], grace_));
    if (fate == ObjectFate::kLetGo) free.push_back(entries[i]);
  }
  return free;
}

Result<Reaper::Entries> Reaper::GiveNotice(const Entries& idle, const Entries& free) {
  for (const ObjectLog::Entry& entry : idle) {
    if (std::ranges::count(free, entry.object, &ObjectLog::Entry::object) == 0) {
      marked_since_.erase(entry.object);
    }
  }
  Entries due;
  for (const ObjectLog::Entry& entry : free) {
    LACUNA_TRY(objects_.BeginToEnd(entry.object));
    const Deadline since = marked_since_.try_emplace(entry.object, log_.now()).first->second;
    if (log_.now() - since >= grace_) due.push_back(entry);
  }
  return due;
}

// An entry stays in the log until its object is gone, so after a crash it all begins again.
Status Reaper::Reap(const Entries& idle) {
  LACUNA_ASSIGN(const Entries free, Judge(idle));
  LACUNA_ASSIGN(const Entries due, GiveNotice(idle, free));
  LACUNA_ASSIGN(const Entries still_free, Judge(due));
  for (const ObjectLog::Entry& entry : still_free) {
    LACUNA_TRY(objects_.LetGo(entry.object));
    LACUNA_ASSIGN(const bool is_gone, objects_.DeleteUnlessKept(entry.object));
    if (!is_gone) continue;
    marked_since_.erase(entry.object);
    LACUNA_TRY(log_.Forget(entry, grace_));
  }
  return {};
}

Result<bool> Reaper::Step() {
  LACUNA_ASSIGN(const bool has_reviewed, ReviewSome());
  std::map<std::string, Entries> by_table;
  for (const auto& entry : log_.TakeIdle(grace_, grace_ / kTriesPerGrace, kObjectsPerStep)) {
    by_table[entry.file.table].push_back(entry);
  }
  Status reaped;
  for (const auto& [table, idle] : by_table) {
    if (const Status status = Reap(idle); !status) reaped = status;
  }
  LACUNA_TRY(reaped);
  return has_reviewed || !by_table.empty();
}

}  // namespace lacuna::origin
