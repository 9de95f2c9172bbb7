#include "origin/upkeep/steward.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "origin/catalog/versions.h"

namespace lacuna::origin {
namespace {

constexpr Duration kSurveyInterval = std::chrono::minutes(1);  // When nothing has changed.
// Work that is left is tried again this soon at first, and less often the longer it lasts.
constexpr Duration kRetryInterval = std::chrono::seconds(1);
// Fetching stops after this long for a new survey, so that it can't hold up a sweep.
constexpr Duration kFetchSlice = std::chrono::minutes(1);
// Surveys are spaced this far apart for each blob, so that a large table's take little of a core.
constexpr Duration kRestPerBlob = std::chrono::microseconds(30);

enum class Duty : uint8_t { kOwner, kStandIn, kNone };

// An origin stands in for an owner that is lost, until that one is back or forgotten.
Duty DutyOf(const std::string& self, const net::Placement& placement, const Digest& blob,
            const std::set<std::string>& lost) {
  const std::vector<size_t> ranking = placement.Rank(blob);
  size_t holders = 0;
  for (size_t rank = 0; rank < placement.active() && holders < placement.copies(); ++rank) {
    const std::string& address = placement.members()[ranking[rank]].address;
    if (address == self) return rank < placement.copies() ? Duty::kOwner : Duty::kStandIn;
    if (!lost.contains(address)) ++holders;
  }
  return Duty::kNone;
}

}  // namespace

Steward::Steward(Core& core, const Options& options, std::stop_token stop)
    : core_(core),
      repair_after_(options.repair_after),
      survey_interval_(std::min({kSurveyInterval, options.staging_grace, options.scrub_interval})),
      stop_(std::move(stop)),
      throttle_(options.repair_bytes_per_s, stop_) {
  CheckDisk();
}

Steward::Circumstances Steward::Now() const {
  return {core_.ledger().changes(), core_.peers().membership_revision(),
          core_.store().damage_count(), core_.peers().DownFor({}),
          core_.peers().DownFor(repair_after_)};
}

void Steward::Tick() {
  const Deadline began = Clock::now();
  MutexLock lock(mutex_);
  const Survey last = last_;  // Only this thread writes it.
  lock.unlock();
  if (began < not_before_ || (began < due_ && Now() == last.circumstances)) return;
  if (!core_.catalog().Refresh()) return;

  Survey survey{.circumstances = Now()};
  if (survey.circumstances != last.circumstances) last_change_ = began;
  const auto note = [&](const Status& status) {
    if (!status && status.error().code != Code::kCancelled) survey.problem = status.error().message;
  };
  auto all_chores = SurveyDisk(survey);
  note(all_chores.status());
  survey.complete = survey.complete && all_chores.ok();
  lock.lock();
  last_ = survey;
  if (survey.missing > 0 && last_.problem.empty()) last_.problem = last.problem;
  lock.unlock();

  uint64_t unreadable = 0;
  const Deadline slice_ends = After(kFetchSlice);
  for (const Chores& chores : all_chores ? *std::move(all_chores) : std::vector<Chores>()) {
    note(DropSurplus(chores));
    const Result<uint64_t> unsupplied = FetchMissing(chores, slice_ends);
    note(unsupplied.status());
    unreadable += unsupplied ? *unsupplied : 0;
  }

  if (!survey.problem.empty() && survey.problem != last.problem) spdlog::warn("{}", survey.problem);
  const bool settled =
      survey.complete && survey.missing == 0 && survey.surplus == 0 && survey.problem.empty();
  not_before_ = began + (kRestPerBlob * survey.needed);
  const Duration retry = std::max(kRetryInterval, (began - last_change_) / 8);
  due_ = began + (settled ? survey_interval_ : std::min(retry, survey_interval_));
  due_ = std::min(due_, survey.grace_ends);
  lock.lock();
  last_.problem = survey.problem;
  unreadable_ = unreadable;
}

Result<std::vector<Steward::Chores>> Steward::SurveyDisk(Survey& survey) {
  std::set<std::string> tables = core_.leases().Tables();
  LACUNA_ASSIGN(const auto stored, core_.store().Tables());
  tables.insert(stored.begin(), stored.end());
  for (const History& history : core_.ledger().All()) {
    tables.insert(history.table());
    for (const Drop& drop : history.state().retention.drops) {
      const std::chrono::milliseconds left(drop.ends_ms - core_.peers().NowMs());
      if (left.count() > 0) {
        survey.grace_ends = std::min(survey.grace_ends, After(left));
      } else if (const Status ended = core_.curator().EndGraces(history.table()); !ended) {
        survey.problem = WithContext("can't free a dropped table", ended.error()).message;
      }
    }
  }
  std::vector<Chores> all_chores;
  for (const std::string& table : tables) {
    LACUNA_ASSIGN(all_chores.emplace_back(), SurveyTable(table, survey));
  }
  return all_chores;
}

Result<Steward::Chores> Steward::SurveyTable(const std::string& table, Survey& survey) {
  LACUNA_ASSIGN(Inventory inventory, TakeInventory(core_, table));
  const Result<uint64_t> freed = Sweep(core_, table, inventory);
  if (!freed) {
    survey.problem = WithContext("can't free space", freed.error()).message;
  } else if (*freed > 0) {
    spdlog::info("freed {} of table {}", FormatSize(*freed), table);
    freed_bytes_ += *freed;
    LACUNA_ASSIGN(inventory, TakeInventory(core_, table));
  }
  survey.complete = survey.complete && inventory.needed.complete;
  survey.needed += inventory.needed.blobs.size();

  std::unordered_map<BlobId, bool, BlobHash> is_sound;
  for (const BlobStore::Stored& stored : inventory.stored) {
    is_sound[stored.id] = !stored.damaged;
    ++survey.blobs;
    survey.bytes += stored.size;
  }
  Chores chores{.table = table};
  const auto placement = core_.peers().placement();
  for (const BlobId& blob : inventory.needed.blobs) {
    const Duty duty =
        DutyOf(core_.peers().self(), *placement, blob.digest, survey.circumstances.lost);
    const auto copy = is_sound.find(blob);
    if (duty == Duty::kNone) {
      // Its owners may follow the table's other history, and not want it.
      if (copy != is_sound.end() && inventory.state.rivals.empty()) chores.surplus.push_back(blob);
    } else if (copy == is_sound.end() || !copy->second) {
      chores.missing.push_back(blob);
    }
  }
  std::ranges::sort(
      chores.missing);  // Pages first: they are small, and each stands for many files.
  survey.missing += chores.missing.size();
  survey.surplus += chores.surplus.size();
  return chores;
}

// Two origins with different rosters might each count on the other's copy. But each holds the
// other's after starting its own collector, so at least one of the two is spared.
Status Steward::DropSurplus(const Chores& chores) {
  if (chores.surplus.empty()) return {};
  BlobStore::Collector collector(core_.store());
  for (const BlobId& blob : core_.copies().HeldByOwners(chores.table, chores.surplus)) {
    LACUNA_TRY(collector.Remove(chores.table, blob));
  }
  return {};
}

Result<uint64_t> Steward::FetchMissing(const Chores& chores, Deadline deadline) {
  uint64_t unsupplied = 0;
  for (std::span<const BlobId> rest = chores.missing;
       !rest.empty() && Clock::now() < deadline && !stop_.stop_requested();) {
    size_t count = 1;
    while (count < std::min(rest.size(), kPagesAtOnce) && rest[count].kind == BlobKind::kPage) {
      ++count;
    }
    LACUNA_ASSIGN(const size_t copied,
                  core_.fetcher().Pull(chores.table, rest.first(count), &throttle_));
    rest = rest.subspan(count);
    unsupplied += count - copied;
    const MutexLock lock(mutex_);
    last_.missing -= copied;
  }
  return unsupplied;
}

void Steward::CheckDisk() {
  const Result<uint64_t> free_bytes = core_.store().FreeBytes();
  const Status room = core_.store().CheckRoom(0);
  const MutexLock lock(mutex_);
  disk_free_bytes_ = free_bytes ? *free_bytes : 0;
  disk_ = room;
}

net::OriginStatus Steward::status() const {
  const Status catalog = core_.catalog().health();
  const bool full = core_.catalog().full();
  const std::set<std::string> conflicts = core_.ledger().conflicts();
  const Circumstances now = Now();
  Status trouble = catalog;
  if (trouble && full) trouble = CatalogFull();
  if (trouble && !conflicts.empty()) {
    trouble = CheckOneHistory(core_.ledger().Of(*conflicts.begin()));
  }
  const std::vector<std::string> awaited = core_.catalog().awaited();
  const MutexLock lock(mutex_);
  if (trouble) trouble = disk_;
  return {.address = core_.peers().self(),
          .reachable = true,
          .problem = trouble ? last_.problem : trouble.error().message,
          .catalog_ok = catalog.ok(),
          .blobs = last_.blobs,
          .bytes = last_.bytes,
          .disk_free_bytes = disk_free_bytes_,
          .missing_copies = last_.missing,
          .surplus_copies = last_.surplus,
          .unreadable_blobs = std::min(unreadable_, last_.missing),
          .membership = last_.circumstances.membership,
          .surveyed = last_.complete && last_.circumstances == now,
          .time_ms = WallMicros() / 1000,
          .catalog_full = full,
          .awaited = awaited,
          .conflicts = {conflicts.begin(), conflicts.end()}};
}

}  // namespace lacuna::origin
