#include "origin/upkeep/inventory.h"

#include <algorithm>

#include "net/restore_wire.h"

namespace lacuna::origin {

Result<Inventory> TakeInventory(Core& core, const std::string& table) {
  Inventory inventory;
  LACUNA_ASSIGN(inventory.stages, core.leases().List(table));
  std::set<std::string> stages;
  for (const Leases::Stage& stage : inventory.stages) stages.insert(stage.name);
  std::vector<Digest> roots;
  const History history = core.ledger().Of(table);
  inventory.state = history.state();
  if (inventory.state.head > 0 && history.current() && stages.erase(net::kRestoreStage) > 0) {
    inventory.committed_stages.insert(net::kRestoreStage);
  }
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

}  // namespace lacuna::origin
