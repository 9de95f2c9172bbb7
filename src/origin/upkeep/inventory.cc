#include "origin/upkeep/inventory.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "net/restore_wire.h"
#include "net/runs.h"
#include "origin/replication/new_links.h"
#include "origin/upkeep/later_roots.h"

namespace lacuna::origin {
namespace {

// They have every expired version, and otherwise only those that are spared. Some may be empty.
std::vector<net::Run> ExpiredRuns(const Retention& retention) {
  const uint64_t below = std::max(retention.expired_below, retention.freed_through + 1);
  std::vector<net::Run> runs = {{1, below - 1}};
  for (const Drop& drop : retention.drops) {
    if (!drop.in_grace()) runs.push_back({drop.freed_from, drop.through});
  }
  return runs;
}

// Whether a version has expired or been dropped between the two.
bool HasGivenUpMore(const Retention& before, const Retention& now) {
  const auto of = [](const Retention& each) {
    return std::tie(each.expired_below, each.spared, each.freed_through, each.drops);
  };
  return of(before) != of(now);
}

}  // namespace

bool Inventory::IsCommitted(const Leases::Stage& stage) const {
  if (stage.name == net::kRestoreStage && restore_has_ended_) return true;
  return stage.committed || committed_stages_.contains(FastHash(stage.name));
}

bool Inventory::IsStaged(const BlobId& blob) const {
  return !std::ranges::all_of(core_.leases().StagesWith(table_, blob),
                              [&](const auto& stage) { return stage.ended || HasEnded(stage); });
}

void Inventory::DropStage(const Leases::Stage& stage) {
  std::ranges::copy(core_.leases().BlobsOf(table_, stage.name), std::back_inserter(news_.blobs));
  core_.leases().Drop(table_, stage);
}

// A verdict can replace versions, and a recovery can take an expiry back.
Result<bool> Inventory::LeadsTo(const History& history) const {
  const TableState& now = history.state();
  if (now.head < state_.head || now.verdicts != state_.verdicts ||
      now.restored != state_.restored) {
    return false;
  }
  const std::vector<net::Run> expired = ExpiredRuns(now.retention);
  for (const net::Run& old : ExpiredRuns(state_.retention)) {
    const auto covers = [&](const net::Run& run) {
      return run.first <= old.first && old.last <= run.last;
    };
    if (std::ranges::none_of(expired, covers)) return false;
  }
  for (const uint64_t number : now.retention.spared) {
    if (number <= state_.head && !needs_.versions().contains(number)) return false;
  }
  // A root names its parent, so the last version that stays stands for all before it.
  for (const auto& [number, root] : std::views::reverse(needs_.versions())) {
    if (!now.retention.Expired(number)) return history.Contains({number, root});
  }
  return true;
}

void Inventory::NoteStagesOf(const Record& record) {
  for (const std::string& stage : record.stages()) committed_stages_.insert(FastHash(stage));
}

void Inventory::Add(const std::vector<Record>& records, const Needs::Reader& reader) {
  for (const Record& record : records) {
    needs_.Add({record.number, record.root}, news_.blobs);
    NoteStagesOf(record);
  }
  needs_.Read(reader, news_.blobs);
}

Status Inventory::AddVersions(const History& history, uint64_t after, const Needs::Reader& reader) {
  const TableState& state = history.state();
  const Retention& retention = state.retention;
  const uint64_t unspared = std::max(after + 1, retention.expired_below);
  std::vector<Record> batch;
  for (auto spared = retention.spared.upper_bound(after);
       spared != retention.spared.end() && *spared < unspared && *spared <= state.head; ++spared) {
    LACUNA_ASSIGN(batch.emplace_back(), history.At(*spared));
  }
  for (uint64_t first = unspared; first <= state.head; first += Ledger::kPageRecords) {
    if (first > unspared) Add(std::exchange(batch, {}), reader);
    LACUNA_ASSIGN(std::vector<Record> records,
                  history.Range(first, std::min(state.head, first + Ledger::kPageRecords - 1)));
    for (Record& record : records) {
      if (!retention.Freed(record.number)) batch.push_back(std::move(record));
    }
  }
  Add(batch, reader);
  return {};
}

// The ledger may have let these records go. Their stages are then left to lapse.
void Inventory::NoteStagesOfExpired(const History& history, uint64_t first, uint64_t last) {
  const auto is_committed = std::bind_front(&Inventory::IsCommitted, this);
  for (last = std::min(last, history.state().head); last >= first;) {
    if (std::ranges::all_of(core_.leases().List(table_), is_committed)) return;
    const uint64_t count = std::min(last - first + 1, Ledger::kPageRecords);
    const Result<std::vector<Record>> records = history.Range(last - count + 1, last);
    if (!records) return;
    for (const Record& record : *records) NoteStagesOf(record);
    last -= count;
  }
}

void Inventory::RemoveExpired(const Retention& retention) {
  const std::map<uint64_t, Digest>& versions = needs_.versions();
  for (const net::Run& run : ExpiredRuns(retention)) {
    for (auto it = versions.lower_bound(run.first);
         it != versions.end() && it->first <= run.last;) {
      const uint64_t number = (it++)->first;
      if (retention.Expired(number)) needs_.Remove(number, news_.blobs);
    }
  }
}

void Inventory::NoteState(const History& history) {
  news_.all = news_.all || history.state().rivals != state_.rivals;
  if (HasGivenUpMore(state_.retention, history.state().retention))
    core_.leases().EndAbandoned(table_);
  state_ = history.state();
  restore_has_ended_ = state_.head > 0 && history.current();
  core_.store().roots().ForgetThrough(table_, state_.head);
  counted_ = true;
}

Status Inventory::Follow() {
  if (!std::exchange(counted_, false)) return Recount();
  const History history = core_.ledger().Of(table_);
  LACUNA_ASSIGN(const bool leads_there, LeadsTo(history));
  if (!leads_there) return Recount();

  const auto& versions = needs_.versions();
  uint64_t read_through = versions.empty() ? 0 : versions.rbegin()->first;
  const auto reader = [&](std::vector<Digest> pages) {
    LinksById links;
    if (read_through > 0 && read_through < versions.rbegin()->first) {
      const auto base = versions.find(std::exchange(read_through, versions.rbegin()->first));
      const auto roots = std::views::values(std::ranges::subrange(std::next(base), versions.end()));
      links = AskForNewLinks(core_, table_, {roots.begin(), roots.end()}, base->second);
    }
    std::erase_if(pages, [&](const Digest& page) { return links.contains(page); });
    links.merge(core_.graph().Load(table_, pages));
    return links;
  };
  // In this order, so that no page which stays is forgotten and read again.
  LACUNA_TRY(AddVersions(history, state_.head, reader));
  const size_t gained = news_.blobs.size();
  RemoveExpired(history.state().retention);
  for (const BlobId& blob : std::span(news_.blobs).subspan(gained)) {
    if (core_.store().Find(table_, blob)) strays_.insert(blob);
  }
  for (const net::Run& run : ExpiredRuns(history.state().retention)) {
    NoteStagesOfExpired(history, std::max(run.first, state_.head + 1), run.last);
  }
  NoteState(history);
  return {};
}

Status Inventory::Recount() {
  counted_ = false;
  news_ = {};
  const History history = core_.ledger().Of(table_);
  std::unordered_set<uint64_t> still_leased;
  for (const Leases::Stage& stage : core_.leases().List(table_)) {
    const uint64_t hash = FastHash(stage.name);
    if (committed_stages_.contains(hash)) still_leased.insert(hash);
  }
  committed_stages_ = std::move(still_leased);

  const Needs earlier = std::exchange(needs_, {});
  LACUNA_TRY(AddVersions(history, 0, [&](std::vector<Digest> pages) {
    LinksById links = earlier.LinksOf(pages);
    std::erase_if(pages, [&](const Digest& page) { return links.contains(page); });
    links.merge(core_.graph().Load(table_, pages));
    return links;
  }));
  news_ = {.all = true};
  for (const auto& [first, last] : ExpiredRuns(history.state().retention)) {
    NoteStagesOfExpired(history, last - std::min(last, Ledger::kPageRecords) + 1, last);
  }

  LACUNA_ASSIGN(std::vector<BlobStore::Stored> unneeded, core_.store().List(table_));
  std::erase_if(unneeded, [&](const BlobStore::Stored& copy) { return needs_.Has(copy.id); });
  strays_.clear();
  for (const BlobStore::Stored& copy : unneeded) strays_.insert(copy.id);
  SearchForRoots(core_.store(), table_, history.state().head, unneeded);
  NoteState(history);
  return {};
}

}  // namespace lacuna::origin
