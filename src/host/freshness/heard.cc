#include "host/freshness/heard.h"

#include <algorithm>
#include <ctime>
#include <utility>

namespace lacuna::host {
namespace {

constexpr size_t kMeaningsMax = 10'000;
// Of one table. A subscription with a long interval notes its version again in each call, which
// lasts for a minute at most. This is more than the table's other subscriptions get in that time.
constexpr size_t kUpdatesMax = 2048;

}  // namespace

Duration Heard::Now() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

void Heard::NoteConfirmed(const format::Token& head, Duration at) {
  const MutexLock lock(mutex_);
  Table& table = tables_[head.table];
  if (table.latest && table.latest->number > head.number) return;
  table.latest = head;
  table.confirmed_at = at;
}

void Heard::NoteNamed(const format::Token& version) {
  const MutexLock lock(mutex_);
  std::optional<format::Token>& named = tables_[version.table].named;
  if (!named || named->number < version.number) named = version;
}

bool Heard::NoteNumbered(const format::Token& head) {
  const MutexLock lock(mutex_);
  return std::exchange(tables_[head.table].numbered, head) != head;
}

std::optional<Heard::Confirmed> Heard::LastConfirmed(const std::string& table) const {
  {
    const MutexLock lock(mutex_);
    const auto heard = tables_.find(table);
    if (heard != tables_.end() && heard->second.latest) {
      return Confirmed{*heard->second.latest, Now() - heard->second.confirmed_at};
    }
  }
  const auto floor = floor_.Get(table);
  if (!floor.ok() || !*floor) return std::nullopt;
  const int64_t age_us = std::max<int64_t>(0, WallMicros() - (*floor)->released_unix_us);
  return Confirmed{(*floor)->token, std::chrono::microseconds(age_us)};
}

std::optional<Heard::Confirmed> Heard::Fallback(const std::string& table) const {
  std::optional<Confirmed> confirmed = LastConfirmed(table);
  const std::optional<format::Token> least = floor_.Least(table);
  if (confirmed && least && least->number > confirmed->token.number) confirmed->token = *least;
  return confirmed;
}

std::optional<format::Token> Heard::NewestKnown(const std::string& table) const {
  std::optional<format::Token> newest;
  if (const auto confirmed = LastConfirmed(table)) newest = confirmed->token;
  const MutexLock lock(mutex_);
  const auto heard = tables_.find(table);
  if (heard == tables_.end() || !heard->second.named) return newest;
  return newest && newest->number >= heard->second.named->number ? newest : heard->second.named;
}

void Heard::NoteUpdate(const format::Token& head, Deadline asked) {
  const MutexLock lock(mutex_);
  auto& updates = tables_[head.table].updates;
  const auto known = std::ranges::find(updates, head.root, &std::pair<Digest, Deadline>::first);
  if (known != updates.end()) {
    asked = known->second;
    updates.erase(known);
  }
  if (updates.size() == kUpdatesMax) updates.pop_front();
  updates.emplace_back(head.root, asked);
}

std::optional<Deadline> Heard::UpdateAskedAt(const format::Token& head) const {
  const MutexLock lock(mutex_);
  const auto heard = tables_.find(head.table);
  if (heard == tables_.end()) return std::nullopt;
  for (const auto& [root, asked] : heard->second.updates) {
    if (root == head.root) return asked;
  }
  return std::nullopt;
}

std::optional<format::Token> Heard::Meaning(const std::string& name) const {
  const MutexLock lock(mutex_);
  const auto found = meanings_.find(name);
  return found == meanings_.end() ? std::nullopt : std::optional(found->second);
}

void Heard::NoteMeaning(const std::string& name, const std::optional<format::Token>& version) {
  const MutexLock lock(mutex_);
  meanings_.erase(name);
  if (!version) return;
  if (meanings_.size() == kMeaningsMax) meanings_.clear();
  meanings_.emplace(name, *version);
}

void Heard::ForgetNames(const std::string& table) {
  const MutexLock lock(mutex_);
  std::erase_if(meanings_, [&](const auto& entry) { return entry.second.table == table; });
  tables_[table].named.reset();
  tables_[table].numbered.reset();
}

void Heard::Forget(const std::string& table) {
  const MutexLock lock(mutex_);
  meanings_.clear();
  tables_.erase(table);
}

}  // namespace lacuna::host
