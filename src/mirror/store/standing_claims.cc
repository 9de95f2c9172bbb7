#include "mirror/store/standing_claims.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/result.h"

namespace lacuna::mirror {
namespace {

// A query whose bounds move begins a new series each time.
constexpr size_t kKeptListsMax = 1024;
// So that queries on two versions may take turns.
constexpr size_t kListsPerSeriesMax = 2;
// With their entries in the indexes.
constexpr uint64_t kClaimBytes = 448;
constexpr uint64_t kFileBytes = 208;

}  // namespace

class StandingClaims::Claim {
 public:
  uint64_t MemoryBytes() const {
    uint64_t total = kClaimBytes + note.size() + (children.size() * sizeof(void*));
    for (const ClaimedFile& file : files) total += kFileBytes + (file.chunks.size() * 4);
    return total;
  }

  // The first or the last file with chunks. Null if there is none.
  // NOLINTNEXTLINE(misc-no-recursion): once a level of the version tree.
  const ClaimedFile* End(bool last) const {
    const auto in_turn = [last](const auto& list, size_t i) -> auto& {
      return list[last ? list.size() - 1 - i : i];
    };
    for (size_t i = 0; i < children.size(); ++i) {
      if (in_turn(children, i)->chunks > 0) return in_turn(children, i)->End(last);
    }
    for (size_t i = 0; i < files.size(); ++i) {
      if (!in_turn(files, i).chunks.empty()) return &in_turn(files, i);
    }
    return nullptr;
  }

  Digest key;
  std::string table;
  std::string note;
  std::optional<Digest> page;
  std::vector<ClaimedFile> files;
  Held children;
  uint64_t chunks = 0;  // These two count those of its children too.
  uint64_t bytes = 0;

  size_t holders = 1;
  bool fallen = false;
  uint64_t stood_at = 0;  // The value of `falls_` when its children were last seen to stand.
  ClaimUses uses;         // that are yet to be passed on
  std::vector<ClaimUses> uses_by_file;
  bool page_used = false;
};

void ClaimUses::Add(const ClaimUses& other) {
  expected_at = std::max(expected_at, other.expected_at);
  if (other.count == 0) return;
  const double at = std::max(last_at, other.last_at);
  count = (count * std::exp2(last_at - at)) + (other.count * std::exp2(other.last_at - at));
  if (other.last_at == at) budget_share = other.budget_share;
  last_at = at;
}

StandingClaims::StandingClaims() = default;
StandingClaims::~StandingClaims() = default;

void StandingClaims::NoteLoss(const Digest& file) {
  const MutexLock lock(mutex_);
  for (auto [entry, end] = by_file_.equal_range(file); entry != end; ++entry) {
    if (!std::exchange(entry->second.first->fallen, true)) ++falls_;
  }
}

void StandingClaims::NoteLossOfAll() {
  const MutexLock lock(mutex_);
  ++generation_;
  // They stay until they are replaced, since their files have yet to hear of their uses.
  for (const auto& claim : std::views::values(all_)) claim->fallen = true;
}

uint64_t StandingClaims::generation() const {
  const MutexLock lock(mutex_);
  return generation_;
}

// NOLINTNEXTLINE(misc-no-recursion): once a level of the version tree.
bool StandingClaims::Stands(Claim& claim) {
  if (claim.fallen || std::exchange(claim.stood_at, falls_) == falls_) return !claim.fallen;
  for (Claim* child : claim.children) claim.fallen = claim.fallen || !Stands(*child);
  return !claim.fallen;
}

StandingClaims::Claim* StandingClaims::Standing(const Digest& key) {
  const auto found = by_key_.find(key);
  return found != by_key_.end() && Stands(*found->second) ? found->second : nullptr;
}

// NOLINTNEXTLINE(misc-no-recursion): likewise.
void StandingClaims::PassOn(Claim& claim, const ClaimUses& uses) {
  claim.page_used = true;
  for (ClaimUses& own : claim.uses_by_file) own.Add(uses);
  for (Claim* child : claim.children) PassOn(*child, uses);
}

void StandingClaims::PassOnAll() {
  if (used_.empty()) return;
  for (Claim* claim : std::exchange(used_, {})) PassOn(*claim, std::exchange(claim->uses, {}));
}

std::vector<std::pair<std::vector<uint32_t>, ClaimUses>> StandingClaims::TakeUses(
    const std::string& table, const Digest& file) {
  std::vector<std::pair<std::vector<uint32_t>, ClaimUses>> taken;
  const MutexLock lock(mutex_);
  for (auto [entry, end] = by_file_.equal_range(file); entry != end; ++entry) {
    const auto [claim, place] = entry->second;
    if (claim->table != table) continue;
    PassOnAll();
    if (const ClaimUses uses = std::exchange(claim->uses_by_file[place], {}); !uses.empty())
      taken.emplace_back(claim->files[place].chunks, uses);
  }
  return taken;
}

std::vector<std::pair<std::string, Digest>> StandingClaims::TakeUsedPages() {
  std::vector<std::pair<std::string, Digest>> pages;
  const MutexLock lock(mutex_);
  PassOnAll();
  for (const auto& claim : std::views::values(all_)) {
    if (std::exchange(claim->page_used, false) && claim->page)
      pages.emplace_back(claim->table, *claim->page);
  }
  return pages;
}

std::optional<std::string> StandingClaims::Find(const Digest& key, Held& held) {
  const MutexLock lock(mutex_);
  Claim* const claim = Standing(key);
  if (claim == nullptr) return std::nullopt;
  ++claim->holders;
  held.push_back(claim);
  return claim->note;
}

std::optional<StandingClaims::Extent> StandingClaims::Use(std::span<const Digest> keys,
                                                          ClaimUses uses, Held& held) {
  const MutexLock lock(mutex_);
  Held claims;
  Extent extent;
  for (const Digest& key : keys) {
    const Claim* const claim = claims.emplace_back(Standing(key));
    if (claim == nullptr) return std::nullopt;
    extent.chunks += claim->chunks;
    extent.bytes += claim->bytes;
  }
  uses.budget_share *= static_cast<double>(extent.bytes + 1);
  for (Claim* claim : claims) {
    claim->uses.Add(uses);
    used_.insert(claim);
    ++claim->holders;
    held.push_back(claim);
  }
  std::erase_if(claims, [](const Claim* claim) { return claim->chunks == 0; });
  if (claims.empty()) return extent;
  extent.ends.emplace_back(claims.front()->table, *claims.front()->End(/*last=*/false));
  extent.ends.emplace_back(claims.back()->table, *claims.back()->End(/*last=*/true));
  return extent;
}

StandingClaims::Held StandingClaims::Watch(const std::string& table,
                                           std::vector<ClaimDraft> drafts) {
  Held made;
  std::unordered_map<Digest, Claim*> made_by_key;
  for (ClaimDraft& draft : drafts) {
    const MutexLock lock(mutex_);  // For one at a time, so that no eviction waits for all.
    auto claim = std::make_unique<Claim>();
    for (const Digest& key : draft.children) {
      const auto own = made_by_key.find(key);
      claim->children.push_back(own != made_by_key.end() ? own->second : Standing(key));
    }
    if (std::ranges::count(claim->children, nullptr) > 0) continue;
    for (Claim* child : claim->children) {
      ++child->holders;
      claim->chunks += child->chunks;
      claim->bytes += child->bytes;
    }
    for (size_t place = 0; const ClaimedFile& file : draft.files) {
      by_file_.emplace(file.id, std::pair(claim.get(), place++));
      claim->chunks += file.chunks.size();
      claim->bytes += file.bytes;
    }
    claim->key = draft.key;
    claim->table = table;
    claim->note = std::move(draft.note);
    claim->page = draft.page;
    claim->files = std::move(draft.files);
    claim->uses_by_file.resize(claim->files.size());
    memory_bytes_ += claim->MemoryBytes();
    made_by_key[draft.key] = made.emplace_back(claim.get());
    all_.emplace(made.back(), std::move(claim));
  }
  return made;
}

void StandingClaims::Withdraw(const Held& watched, std::span<const Digest> files) {
  if (files.empty()) return;
  const std::unordered_set<Digest> lacking(files.begin(), files.end());
  const MutexLock lock(mutex_);
  for (Claim* claim : watched) {
    for (const ClaimedFile& file : claim->files) claim->fallen |= lacking.contains(file.id);
  }
  ++falls_;
}

void StandingClaims::Keep(const Digest& series, Held claims, uint64_t generation,
                          uint64_t bytes_max) {
  const MutexLock lock(mutex_);
  Held standing;
  Held fallen;
  for (Claim* claim : claims)
    (generation == generation_ && Stands(*claim) ? standing : fallen).push_back(claim);
  ReleaseLocked(fallen);
  if (standing.empty()) return;
  for (Claim* claim : standing) by_key_[claim->key] = claim;
  kept_.push_front({series, std::move(standing)});
  size_t lists = 0;
  kept_.remove_if([&](const Kept& kept) LACUNA_REQUIRES(mutex_) {
    if (kept.series != series || ++lists <= kListsPerSeriesMax) return false;
    ReleaseLocked(kept.claims);
    return true;
  });
  while (!kept_.empty() && (kept_.size() > kKeptListsMax || memory_bytes_ > bytes_max)) {
    ReleaseLocked(kept_.back().claims);
    kept_.pop_back();
  }
}

void StandingClaims::Release(Held held) {
  const MutexLock lock(mutex_);
  ReleaseLocked(held);
}

// NOLINTNEXTLINE(misc-no-recursion): once a level of the version tree.
void StandingClaims::ReleaseLocked(const Held& held) {
  for (Claim* claim : held) {
    LACUNA_CHECK(claim->holders > 0);
    if (--claim->holders > 0) continue;
    if (used_.erase(claim) > 0) {
      for (Claim* child : claim->children) {
        child->uses.Add(claim->uses);
        used_.insert(child);
      }
    }
    ReleaseLocked(claim->children);
    for (const ClaimedFile& file : claim->files) {
      auto entry = by_file_.equal_range(file.id).first;
      while (entry->second.first != claim) ++entry;
      by_file_.erase(entry);
    }
    if (const auto named = by_key_.find(claim->key);
        named != by_key_.end() && named->second == claim) {
      by_key_.erase(named);
    }
    memory_bytes_ -= claim->MemoryBytes();
    all_.erase(claim);
  }
}

}  // namespace lacuna::mirror
