#include "origin/upkeep/sweep.h"

#include <algorithm>

#include "format/new_table.h"
#include "format/root.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

constexpr int kEpochAttemptsMax = 16;

// Of a table with two histories, the other one's blobs would look like garbage.
bool MayFree(const Inventory& inventory) {
  return inventory.needed.complete && inventory.state.rivals.empty();
}

struct Garbage {
  std::vector<BlobStore::Stored> blobs;
  std::vector<BlobId> unexplained_pages;  // Among those, the ones that no ended stage brought.
};

// That nothing refers to a blob is not enough, as that is how a table looks to a catalog that has
// lost it. Something must also explain the blob: a stage that has ended, or an expiry.
Garbage FindGarbage(const Inventory& inventory) {
  BlobSet leased;
  BlobSet left_by_stage;
  for (const Leases::Stage& stage : inventory.stages) {
    (inventory.HasEnded(stage) ? left_by_stage : leased)
        .insert(stage.blobs.begin(), stage.blobs.end());
  }
  Garbage garbage;
  for (const BlobStore::Stored& stored : inventory.stored) {
    if (inventory.needed.blobs.contains(stored.id) || leased.contains(stored.id)) continue;
    if (!left_by_stage.contains(stored.id)) {
      if (inventory.state.retention.expired_below == 0) continue;
      if (stored.id.kind == BlobKind::kPage) garbage.unexplained_pages.push_back(stored.id);
    }
    garbage.blobs.push_back(stored);
  }
  return garbage;
}

// The catalog and the ledgers can go back in time together, as when a lone origin's databases are
// restored from a backup. A root from after the head gives that away.
Status CheckNoLaterRoot(Core& core, const std::string& table, const std::vector<BlobId>& pages,
                        uint64_t head) {
  for (const BlobId& page : pages) {
    const auto bytes = core.store().ReadMetadata(table, page);
    const auto root = bytes ? format::Root::Parse(*bytes) : bytes.error();
    if (!root || root->number <= head) continue;
    return Fail(Code::kStale, Reason::kCatalogBehind,
                "this disk has version {} of table {}, and the catalog ends at {}; nothing of the "
                "table is freed until the catalog has passed it",
                root->number, table, head);
  }
  return {};
}

// A stage that lapsed with no commit may have had one that was lost while this origin was down. It
// can't be told from one that got only as far as its root, so all that such a root names is needed.
void KeepLostCommits(Core& core, const std::string& table, Inventory& inventory) {
  const auto in_doubt = [&](const Leases::Stage& stage) {
    return stage.lapsed && stage.inherited && !inventory.committed_stages.contains(stage.name);
  };
  if (std::ranges::none_of(inventory.stages, in_doubt)) return;
  const TableState& state = inventory.state;
  const bool is_gone = state.head > 0 && state.retention.Freed(state.head);
  std::vector<Digest> roots;
  for (const BlobStore::Stored& stored : inventory.stored) {
    if (stored.id.kind != BlobKind::kPage || inventory.needed.blobs.contains(stored.id)) continue;
    const auto bytes = core.store().ReadMetadata(table, stored.id);
    const auto root = bytes ? format::Root::Parse(*bytes) : bytes.error();
    if (!root || root->number <= state.head) continue;
    if (is_gone && root->number == state.head + 1 && !format::FollowsADrop(*root)) continue;
    roots.push_back(stored.id.digest);
  }
  if (roots.empty()) return;
  const BlobSet named = core.graph().Reach(table, roots).blobs;
  for (Leases::Stage& stage : inventory.stages) {
    if (!in_doubt(stage)) continue;
    stage.lapsed = false;
    stage.blobs.insert(stage.blobs.end(), named.begin(), named.end());
  }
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

Result<Inventory> TakeInventory(Core& core, const std::string& table) {
  Inventory inventory;
  LACUNA_ASSIGN(inventory.stages, core.leases().List(table));
  std::set<std::string> stages;
  for (const Leases::Stage& stage : inventory.stages) stages.insert(stage.name);
  std::vector<Digest> roots;
  const History history = core.ledger().Of(table);
  inventory.state = history.state();
  const auto note_stage = [&](const Record& record) {
    if (stages.erase(record.stage) > 0) inventory.committed_stages.insert(record.stage);
  };
  LACUNA_TRY(history.ForEachUnexpired([&](const Record& record) {
    roots.push_back(record.root);
    note_stage(record);
  }));
  const Retention& retention = inventory.state.retention;
  std::vector<uint64_t> expired_through;
  if (retention.expired_below > 1) expired_through.push_back(retention.expired_below - 1);
  for (const Drop& drop : retention.drops) {
    if (!drop.in_grace()) expired_through.push_back(drop.through);
  }
  // A stage whose version expired long before one of those is left to lapse.
  for (const uint64_t last : expired_through) {
    if (stages.empty()) break;
    LACUNA_ASSIGN(const auto expired,
                  history.Range(last - std::min(last, Ledger::kPageRecords) + 1, last));
    std::ranges::for_each(expired, note_stage);
  }
  inventory.needed = core.graph().Reach(table, roots);
  LACUNA_ASSIGN(inventory.stored, core.store().List(table));
  return inventory;
}

// A commit reads the epoch, holds its copies, then moves the head if the epoch is the same. One
// that read it before step 2 is in the inventory of step 3, or fails and starts again. One that
// read it later holds its copies after step 1, so each is spared or found to be gone.
Result<uint64_t> Sweep(Core& core, const std::string& table, Inventory inventory) {
  if (!MayFree(inventory) || !core.ledger().Of(table).current()) return 0;
  KeepLostCommits(core, table, inventory);
  const Garbage candidates = FindGarbage(inventory);
  if (candidates.blobs.empty()) {
    LACUNA_TRY(DropEndedStages(core, table, inventory));
    return 0;
  }
  LACUNA_TRY(CheckNoLaterRoot(core, table, candidates.unexplained_pages, inventory.state.head));

  BlobStore::Collector collector(core.store());                // 1
  LACUNA_TRY(ChangeEpoch(core.catalog(), table));              // 2
  LACUNA_ASSIGN(Inventory fresh, TakeInventory(core, table));  // 3
  if (!MayFree(fresh)) return 0;
  KeepLostCommits(core, table, fresh);
  // An expiry that a lost catalog could take back must not be acted on.
  LACUNA_TRY(core.catalog().Confirm(Mark::Of(table, fresh.state)));
  uint64_t freed_bytes = 0;
  bool spared_any = false;
  for (const BlobStore::Stored& stored : FindGarbage(fresh).blobs) {
    LACUNA_CHECK(fresh.needed.complete && !fresh.needed.blobs.contains(stored.id));
    LACUNA_ASSIGN(const bool removed, collector.Remove(table, stored.id));
    freed_bytes += removed ? stored.size : 0;
    spared_any = spared_any || !removed;
  }
  if (!spared_any) LACUNA_TRY(DropEndedStages(core, table, fresh));
  return freed_bytes;
}

}  // namespace lacuna::origin
