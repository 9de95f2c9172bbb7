#include "origin/upkeep/steward.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "origin/catalog/versions.h"
#include "origin/fleet/fleet.h"
#include "origin/replication/stages.h"

namespace lacuna::origin {
namespace {

constexpr Duration kSurveyInterval = std::chrono::minutes(1);  // When nothing has changed.
// Work that is left is tried again this soon at first, and less often the longer it lasts.
constexpr Duration kRetryInterval = std::chrono::seconds(1);
// Fetching stops after this long for a new survey, so that it can't hold up a sweep.
constexpr Duration kFetchSlice = std::chrono::minutes(1);
// Surveys are spaced this far apart for each blob, so that a large table's take little of a core.
constexpr Duration kRestPerBlob = std::chrono::microseconds(30);

// Of the room that an origin has for copies, it leaves this much when it covers for others.
constexpr uint64_t kRoomKeptPercent = 10;

std::string WhySlow(Core& core) {
  if (core.peers().HasSlowDisk()) {
    return "its disk takes far longer to sync than those of the other origins; check the disk";
  }
  if (core.peers().IsLateItself()) {
    return "it keeps answering the other origins late; check its machine's load and memory";
  }
  if (!core.fleet().WasGoneRound()) return "";
  return "a recent publish went round it; check its link and its disk";
}

std::string WhyNotSurveyed(const std::string& table, const Error& error) {
  const bool damaged = error.reason == Reason::kDamagedDatabase;
  return std::format("can't look after table {}: {}{}", table, error.message,
                     damaged ? "; restart this origin, which then rebuilds that database" : "");
}

std::map<std::string, net::Labels> CatalogLabels(const Options& options) {
  std::map<std::string, net::Labels> labels;
  for (size_t i = 0; i < options.catalog_labels.size(); ++i) {
    labels[options.catalog[i].ToString()] = options.catalog_labels[i];
  }
  return labels;
}

}  // namespace

Steward::Steward(Core& core, const Scrubber& scrubber, const Options& options, std::stop_token stop)
    : core_(core),
      scrubber_(scrubber),
      catalog_labels_(CatalogLabels(options)),
      capacity_bytes_(options.labels.capacity_bytes),
      repair_after_(options.repair_after),
      survey_interval_(std::min({kSurveyInterval, options.staging_grace, options.scrub_interval})),
      stop_(std::move(stop)),
      throttle_(options.repair_bytes_per_s, stop_),
      pulse_(PosixFileSystem(), options.data) {
  CheckDisk();
}

Steward::Circumstances Steward::Now() const {
  return {core_.ledger().changes(), core_.peers().membership_revision(),
          core_.store().damage_count(), core_.peers().DownFor({}),
          core_.peers().Ailing(repair_after_)};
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
  Result<Chores> found = SurveyDisk(survey);
  note(found.status());
  survey.complete = survey.complete && found.ok();
  const Chores chores = found ? *std::move(found) : Chores();
  lock.lock();
  last_ = survey;
  if (survey.missing > 0 && last_.problem.empty()) last_.problem = last.problem;
  lock.unlock();

  note(DropSurplus(chores));
  const Result<uint64_t> unsupplied = FetchMissing(chores, survey);
  note(unsupplied.status());
  const bool crowded = IsCrowded(survey.bytes);

  if (!survey.problem.empty() && survey.problem != last.problem) spdlog::warn("{}", survey.problem);
  const bool settled = survey.complete && survey.missing == 0 && survey.surplus == 0 &&
                       !survey.has_garbage && survey.problem.empty();
  not_before_ = began + (kRestPerBlob * survey.needed);
  const Duration retry = std::max(kRetryInterval, (began - last_change_) / 8);
  due_ = began + (settled ? survey_interval_ : std::min(retry, survey_interval_));
  due_ = std::min(due_, survey.grace_ends);
  lock.lock();
  last_.problem = survey.problem;
  crowded_ = crowded;
  unreadable_ = unsupplied ? *unsupplied : 0;
  cannot_store_ = !unsupplied;
}

Result<Chores> Steward::SurveyDisk(Survey& survey) {
  LACUNA_ASSIGN(StagedBlobs staged, ShareStages(core_));
  survey.complete = staged.complete;
  std::set<std::string> tables = core_.leases().Tables();
  LACUNA_ASSIGN(const auto stored, core_.store().Tables());
  tables.insert(stored.begin(), stored.end());
  for (const History& history : core_.ledger().All()) {
    tables.insert(history.table());
    for (const Drop& drop : history.state().retention.drops) {
      if (!drop.in_grace()) continue;
      const std::chrono::milliseconds left = core_.curator().GraceLeft(drop);
      if (left.count() > 0) {
        survey.grace_ends = std::min(survey.grace_ends, After(left));
      } else if (const Status ended = core_.curator().EndGraces(history.table()); !ended) {
        survey.problem = WithContext("can't free a dropped table", ended.error()).message;
      }
    }
  }
  Chores chores;
  for (const std::string& table : tables) {
    const Result<Inventory> inventory = SweepTable(table, survey);
    if (!inventory) {
      if (inventory.error().code == Code::kCancelled) return inventory.error();
      survey.complete = false;
      survey.problem = WhyNotSurveyed(table, inventory.error());
      continue;
    }
    FindChores(core_, table, *inventory, staged.held[table], survey.circumstances.ailments, chores);
  }
  const bool crowded = IsCrowded(survey.bytes);
  const size_t wanted = core_.peers().placement()->copies();
  std::erase_if(chores.missing, [&](const Chores::Missing& missing) {
    return crowded && missing.duty != Duty::kOwner && missing.copies >= wanted && missing.spread;
  });
  std::ranges::sort(chores.missing);
  survey.fewest_copies = chores.fewest_copies;
  survey.exposed_blobs = chores.exposed_blobs;
  survey.missing = chores.missing.size();
  for (const auto& [table, blobs] : chores.surplus) survey.surplus += blobs.size();
  return chores;
}

Result<Inventory> Steward::SweepTable(const std::string& table, Survey& survey) {
  LACUNA_ASSIGN(Inventory inventory, TakeInventory(core_, table));
  const Result<Swept> swept = Sweep(core_, table, inventory);
  if (swept && swept->unfinished) survey.has_garbage = true;
  if (!swept) {
    survey.problem = WithContext("can't free space", swept.error()).message;
  } else if (swept->freed_bytes > 0) {
    spdlog::info("freed {} of table {}", FormatSize(swept->freed_bytes), table);
    freed_bytes_ += swept->freed_bytes;
    LACUNA_ASSIGN(inventory, TakeInventory(core_, table));
  }
  survey.complete = survey.complete && inventory.needed.complete;
  // Without a table's records it can't hand over that table's copies, and must not look retired.
  if (!core_.CheckActive() && !inventory.stored.empty() && !core_.ledger().Of(table).current()) {
    survey.complete = false;
  }
  survey.needed += inventory.needed.blobs.size();
  survey.blobs += inventory.stored.size();
  for (const BlobStore::Stored& stored : inventory.stored) survey.bytes += stored.size;
  return inventory;
}

// Two origins with different rosters might each count on the other's copy. But each holds the
// other's after starting its own collector, so at least one of the two is spared.
Status Steward::DropSurplus(const Chores& chores) {
  for (const auto& [table, blobs] : chores.surplus) {
    BlobStore::Collector collector(core_.store());
    for (const BlobId& blob : core_.copies().HeldAbove(table, blobs)) {
      LACUNA_TRY(collector.Remove(table, blob));
    }
  }
  return {};
}

bool Steward::IsCrowded(uint64_t stored_bytes) const {
  const Result<uint64_t> free_bytes = core_.store().FreeBytes();
  if (!free_bytes) return false;
  const uint64_t room =
      std::min(stored_bytes + *free_bytes, capacity_bytes_ > 0 ? capacity_bytes_ : UINT64_MAX);
  return stored_bytes > room - (room / 100 * kRoomKeptPercent);
}

Result<uint64_t> Steward::FetchMissing(const Chores& chores, Survey& survey) {
  const Deadline deadline = After(kFetchSlice);
  uint64_t unsupplied = 0;
  for (std::span<const Chores::Missing> rest = chores.missing;
       !rest.empty() && Clock::now() < deadline && !stop_.stop_requested();) {
    // Another loss changes what is most urgent.
    if (!std::ranges::includes(survey.circumstances.down, core_.peers().DownFor({}))) break;
    if (rest[0].blob.kind == BlobKind::kFile && rest[0].duty != Duty::kOwner &&
        rest[0].copies > 1 && IsCrowded(survey.bytes)) {
      survey.problem = std::format(
          "it keeps its last {}% of room for publishes, and so can't replace others' copies; bring "
          "those origins back, add origins, or run `lacuna expire`",
          kRoomKeptPercent);
      rest = rest.subspan(1);
      continue;
    }
    const std::string& table = rest[0].table;
    std::vector<BlobId> batch = {rest[0].blob};
    for (const Chores::Missing& next : rest.first(std::min(rest.size(), kPagesAtOnce)).subspan(1)) {
      if (next.table != table || next.blob.kind != BlobKind::kPage) break;
      batch.push_back(next.blob);
    }
    const uint64_t spent_bytes = throttle_.spent_bytes();
    LACUNA_ASSIGN(const size_t copied, core_.fetcher().Pull(table, batch, &throttle_));
    if (copied > 0) survey.bytes += throttle_.spent_bytes() - spent_bytes;
    rest = rest.subspan(batch.size());
    unsupplied += batch.size() - copied;
    const MutexLock lock(mutex_);
    LACUNA_CHECK(last_.missing >= batch.size() + rest.size());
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

bool Steward::full() const {
  const MutexLock lock(mutex_);
  return !disk_ || crowded_ || cannot_store_;
}

std::vector<net::CatalogMemberStatus> Steward::CatalogMembers() const {
  std::vector<net::CatalogMemberStatus> members = core_.catalog().members();
  for (net::CatalogMemberStatus& member : members) {
    const auto labels = catalog_labels_.find(member.address);
    if (labels != catalog_labels_.end()) member.labels = labels->second;
  }
  return members;
}

Exposure Steward::exposure(std::set<std::string> down) const {
  Exposure exposure{.roster = core_.ledger().roster(), .catalog = CatalogMembers()};
  down.merge(core_.peers().DownFor({}));
  exposure.full = core_.peers().Ailing({}).full;
  if (full()) exposure.full.insert(core_.peers().self());
  const net::Membership membership = core_.peers().membership();
  const MutexLock lock(mutex_);
  for (const net::Member& member : membership.members) {
    exposure.roster.seats.try_emplace(member.address);  // A lone origin has no roster.
    if (!down.contains(member.address)) continue;
    exposure.down.insert(member.address);
    if (!last_.circumstances.down.contains(member.address)) ++exposure.in_doubt;
  }
  exposure.fewest_copies = last_.fewest_copies;
  exposure.exposed_blobs = last_.exposed_blobs;
  return exposure;
}

net::OriginStatus Steward::status() const {
  const Status catalog = core_.catalog().health();
  const bool full = core_.catalog().full();
  const std::set<std::string> conflicts = core_.ledger().conflicts();
  const Circumstances now = Now();
  Status trouble = pulse_.health();
  if (trouble) trouble = catalog;
  if (trouble) trouble = core_.ledger().current();
  if (trouble && full) trouble = CatalogFull();
  if (trouble && !conflicts.empty()) {
    trouble = CheckOneHistory(core_.ledger().Of(*conflicts.begin()));
  }
  const std::vector<std::string> awaited = core_.catalog().awaited();
  const std::string slow = WhySlow(core_);
  const std::vector<std::string> late = core_.peers().Late();
  const std::vector<net::CatalogMemberStatus> members = CatalogMembers();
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
          .conflicts = {conflicts.begin(), conflicts.end()},
          .slow = slow,
          .late = late,
          .scrub_late_s = static_cast<uint64_t>(Seconds(scrubber_.lateness())),
          .catalog = members,
          .rules = net::kRules,
          .labels = core_.peers().labels(),
          .fewest_copies = last_.fewest_copies,
          .exposed_blobs = last_.exposed_blobs};
}

}  // namespace lacuna::origin
