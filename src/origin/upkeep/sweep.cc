#include "origin/upkeep/sweep.h"

#include <algorithm>

#include "net/restore_wire.h"
#include "origin/catalog/messages.h"
#include "origin/upkeep/later_roots.h"

namespace lacuna::origin {
namespace {

constexpr int kEpochAttemptsMax = 16;

// Of a table with two histories, the other one's blobs would look like garbage.
bool MayFree(const Inventory& inventory) {
  return inventory.needed.complete && inventory.state.rivals.empty();
}

// That nothing refers to a blob is not enough, as that is how a table looks to a catalog that has
// lost it. Something must also explain the blob: a stage that has ended, or an expiry.
std::vector<BlobStore::Stored> FindGarbage(const Inventory& inventory) {
  BlobSet leased;
  BlobSet left_by_stage;
  for (const Leases::Stage& stage : inventory.stages) {
    (inventory.HasEnded(stage) ? left_by_stage : leased)
        .insert(stage.blobs.begin(), stage.blobs.end());
  }
  std::vector<BlobStore::Stored> garbage;
  for (const BlobStore::Stored& stored : inventory.stored) {
    if (inventory.needed.blobs.contains(stored.id) || leased.contains(stored.id)) continue;
    if (left_by_stage.contains(stored.id) || inventory.state.retention.expired_below > 0) {
      garbage.push_back(stored);
    }
  }
  return garbage;
}

// The catalog and the ledgers can go back in time together, as when the origins' databases are
// restored from a backup. What an expiry seems to explain may then be of the versions that were
// lost.
Status CheckNotBehind(const std::string& table, const TableState& state, const LaterRoots& later) {
  if (state.retention.expired_below == 0) return {};
  for (const LaterRoot& root : later.roots) {
    if (root.leased || root.number <= state.head) continue;
    return Fail(Code::kStale, Reason::kCatalogBehind,
                "an origin's disk has version {} of table {}, and the catalog ends at {}; nothing "
                "of the table is freed until the catalog has passed it",
                root.number, table, state.head);
  }
  return {};
}

// A commit that was lost can't be told from a publish that got only as far as its root. So all that
// such a root names is kept, and so are the leases that will explain it once the head has passed.
void KeepLostCommits(Core& core, const std::string& table, const LaterRoots& later,
                     Inventory& inventory) {
  std::vector<Digest> roots;
  for (const LaterRoot& root : later.roots) {
    if (root.number > inventory.state.head) roots.push_back(root.id);
  }
  if (roots.empty()) return;
  Graph::Closure named = core.graph().Reach(table, roots);
  std::erase_if(named.blobs,
                [&](const BlobId& blob) { return inventory.needed.blobs.contains(blob); });
  const auto is_named = [&](const BlobId& blob) { return named.blobs.contains(blob); };
  for (Leases::Stage& stage : inventory.stages) {
    if (named.complete && std::ranges::none_of(stage.blobs, is_named)) continue;
    stage.lapsed = false;
    if (stage.name == net::kRestoreStage) inventory.committed_stages.erase(stage.name);
  }
  inventory.needed.blobs.merge(named.blobs);
}

// Returns once the epoch has changed since the call, by this origin's doing or another's.
Status ChangeEpoch(Catalog& catalog, const std::string& table) {
  LACUNA_ASSIGN(Catalog::Snapshot now, catalog.Read(table));
  const uint64_t epoch = now.state.epoch;
  for (int attempt = 0; attempt < kEpochAttemptsMax; ++attempt) {
    TableState to = now.state;
    ++to.epoch;
    LACUNA_TRY(catalog.Swap(now.session, Change().Set(table, now.state, to)));
    LACUNA_ASSIGN(now, catalog.Read(table));
    if (now.state.epoch > epoch) return {};
  }
  return Fail(Code::kOverloaded, Reason::kCatalogBusy, "table {} keeps changing", table);
}

Status DropEndedStages(Core& core, const std::string& table, const Inventory& inventory) {
  for (const Leases::Stage& stage : inventory.stages) {
    if (inventory.HasEnded(stage)) LACUNA_TRY(core.leases().Drop(table, stage));
  }
  return {};
}

}  // namespace

// A commit reads the epoch, holds its copies, then moves the head if the epoch is the same. One
// that read it before step 2 is in the inventory of step 3, or fails and starts again. One that
// read it later holds its copies after step 1, so each is spared or found to be gone.
Result<Swept> Sweep(Core& core, const std::string& table, Inventory inventory) {
  if (!MayFree(inventory) || !core.ledger().Of(table).current()) return Swept();
  LaterRoots later;
  if (!FindGarbage(inventory).empty()) {
    LACUNA_ASSIGN(later, GatherLaterRoots(core, table, inventory));
    LACUNA_TRY(CheckNotBehind(table, inventory.state, later));
    KeepLostCommits(core, table, later, inventory);
  }
  if (FindGarbage(inventory).empty()) {
    LACUNA_TRY(DropEndedStages(core, table, inventory));
    return Swept();
  }

  BlobStore::Collector collector(core.store());                // 1
  LACUNA_TRY(ChangeEpoch(core.catalog(), table));              // 2
  LACUNA_ASSIGN(Inventory fresh, TakeInventory(core, table));  // 3
  if (!MayFree(fresh) || fresh.state.head < later.head) return Swept{.unfinished = true};
  KeepLostCommits(core, table, later, fresh);
  // An expiry that a lost catalog could take back must not be acted on.
  LACUNA_TRY(core.catalog().Confirm(Mark::Of(table, fresh.state)));
  Swept swept;
  for (const BlobStore::Stored& stored : FindGarbage(fresh)) {
    LACUNA_CHECK(fresh.needed.complete && !fresh.needed.blobs.contains(stored.id));
    LACUNA_ASSIGN(const bool removed, collector.Remove(table, stored.id));
    swept.freed_bytes += removed ? stored.size : 0;
    swept.unfinished = swept.unfinished || !removed;
  }
  if (!swept.unfinished) LACUNA_TRY(DropEndedStages(core, table, fresh));
  return swept;
}

}  // namespace lacuna::origin
