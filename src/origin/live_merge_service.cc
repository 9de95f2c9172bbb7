#include "origin/live_merge_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "format/rollback.h"
#include "origin/catalog/versions.h"

namespace lacuna::origin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReadPause = 10s;  // After a root could not be read.
constexpr size_t kMergersMax = 8;
// A merger commits each merge as it goes, so one that was only busy loses little by being replaced.
constexpr Duration kFirstMergerTimeMax = 2min;
constexpr Duration kSecondMergerTimeMax = 15min;
// The least time from one merger's start to the next's, so that a fast feed gets larger merges.
constexpr Duration kMergePause = 1s;
// After so many, with a pause that doubles each time, the files are left out for a while.
constexpr int kFailuresMax = 4;
constexpr Duration kLeftOutFor = 10min;
// Each expiry is a write to the catalog, and starts a sweep on every origin.
constexpr Duration kExpiryPauseMin = 1s;
constexpr Duration kExpiryPauseMax = 1min;

}  // namespace

bool LiveMergeService::FallsToThis(const std::string& table) const {
  const Peers& peers = core_.peers();
  if (peers.lone()) return true;
  const auto placement = peers.placement();
  for (const size_t member : placement->Rank(Sha256(table))) {
    const std::string& address = placement->members()[member].address;
    if (well_.contains(address)) return address == peers.self();
  }
  return true;
}

Status LiveMergeService::Follow(const std::string& table) {
  const History history = core_.ledger().Of(table);
  const TableState& state = history.state();
  format::Root head;
  if (CheckExists(history) && FallsToThis(table) && not_live_[table] != state.root) {
    LACUNA_ASSIGN(head, core_.graph().ReadRoot({table, state.head, state.root}));
    if (!LiveOf(head)) not_live_[table] = state.root;
  }
  if (const std::optional<format::Live> live = LiveOf(head)) {
    Tended& tended = tables_[table];
    if (tended.live != *live) tended.next_expiry = {};
    tended.live = *live;
    tended.head = std::move(head);
  } else {
    tables_.erase(table);
  }
  return {};
}

void LiveMergeService::Reap(const std::string& table, Lane& lane) {
  if (Clock::now() >= lane.given_up) lane.merger.reset();
  const std::optional<bool> succeeded = lane.merger ? lane.merger->Succeeded() : std::nullopt;
  if (!succeeded) return;
  lane.merger.reset();
  lane.failures = *succeeded ? 0 : lane.failures + 1;
  if (*succeeded) return;
  ++failed_merges_;
  lane.next = After(kMergePause * (1U << static_cast<unsigned>(lane.failures - 1)));
  if (lane.failures < kFailuresMax) return;
  spdlog::warn("merges of table {} keep failing, so those of files before version {} must wait",
               table, lane.past_first);
  lane.failures = 0;
  lane.since = lane.past_first;
  lane.starts_over = std::min(lane.starts_over, After(kLeftOutFor));
}

Status LiveMergeService::Plan(const Tended& tended, Lane& lane) {
  const format::Root& head = tended.head;
  if (Clock::now() >= lane.starts_over || LastPossibleRollback(head) > lane.planned) {
    lane.since = 0;
    lane.starts_over = Deadline::max();
  }
  PageCache::View pages(pages_, head.table);
  const uint64_t since = std::max(lane.since, tended.live.since);
  LACUNA_ASSIGN(const format::LivePlan plan, PlanLiveMerges(head, lane.level, since, pages));
  lane.since = plan.since;
  lane.planned = head.number;
  lane.is_idle = plan.merges.empty();
  if (lane.is_idle) return {};

  lane.past_first =
      std::ranges::max(plan.merges.front(), {}, &format::FileEntry::written_at).written_at + 1;
  LACUNA_ASSIGN(lane.merger, start_({head.table, lane.level, plan.since, self_}));
  lane.given_up =
      After(lane.level == format::MergeLevel::kFirst ? kFirstMergerTimeMax : kSecondMergerTimeMax);
  return {};
}

// Those that have waited longest go first.
void LiveMergeService::StartMergers() {
  std::multimap<Deadline, std::pair<const Tended*, Lane*>> waiting;
  size_t running = 0;
  for (auto& [table, tended] : tables_) {
    for (Lane& lane : tended.lanes) {
      const bool rests = lane.is_idle && lane.planned == tended.head.number;
      running += lane.merger ? 1 : 0;
      if (!lane.merger && Clock::now() >= (rests ? lane.starts_over : lane.next))
        waiting.emplace(lane.next, std::pair(&tended, &lane));
    }
  }
  for (auto next = waiting.begin(); next != waiting.end() && running < kMergersMax; ++next) {
    const auto [tended, lane] = next->second;
    const Status planned = Plan(*tended, *lane);
    if (!planned) spdlog::debug("can't merge {}: {}", tended->head.table, planned.error().message);
    lane->next = After(planned && lane->is_idle ? Duration() : kMergePause);
    running += lane->merger ? 1 : 0;
  }
}

void LiveMergeService::Expire(Tended& tended) {
  if (Clock::now() < tended.next_expiry) return;
  const Status expired = core_.retention().ExpireLive(tended.head, tended.live);
  if (!expired) spdlog::debug("can't expire {}: {}", tended.head.table, expired.error().message);
  tended.next_expiry =
      After(std::clamp<Duration>(tended.live.keep_versions / 10, kExpiryPauseMin, kExpiryPauseMax));
}

void LiveMergeService::Tick() {
  const Peers& peers = core_.peers();
  // Before the heads are read, so that those have the mergers' commits.
  for (auto& [table, tended] : tables_) {
    for (Lane& lane : tended.lanes) Reap(table, lane);
  }
  std::set<std::string> well;
  for (const auto placement = peers.placement(); const net::Member& member : placement->members()) {
    if (peers.IsWell(member.address)) well.insert(member.address);
  }
  for (const std::string& address : peers.Adrift()) well.erase(address);
  const Ledger& ledger = core_.ledger();
  const uint64_t changes_before = std::exchange(ledger_changes_, ledger.changes());
  for (const std::string& table : ledger.ChangedSince(changes_before)) unread_[table] = {};
  if (std::exchange(well_, well) != well) {
    for (const History& history : ledger.All()) unread_[history.table()] = {};
  }
  for (auto& [table, due] : std::exchange(unread_, {})) {
    if (Clock::now() < due) {
      unread_[table] = due;
    } else if (!Follow(table)) {
      unread_[table] = After(kReadPause);
    }
  }
  if (start_) StartMergers();
  for (auto& [table, tended] : tables_) Expire(tended);
}

}  // namespace lacuna::origin
