#include "origin/upkeep/later_roots.h"

#include <algorithm>
#include <set>

#include "format/new_table.h"
#include "format/root.h"
#include "net/restore_wire.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaterRoot, id, number, leased)
LACUNA_GROWN_JSON(LaterRoots, (head, roots), rejected)

namespace {

struct LaterRootsRequest {
  std::string table;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaterRootsRequest, table)

Result<std::set<Digest>> Rejected(const Ledger& ledger, const std::string& table,
                                  const TableState& state) {
  if (!state.rejected) return std::set<Digest>();
  LACUNA_ASSIGN(std::set<Digest> roots, ledger.RootsSetAside(table, state.head));
  for (const Branch& branch : *state.rejected) roots.insert({branch.first.root, branch.last.root});
  return roots;
}

Result<LaterRoots> OnThisDisk(Core& core, const std::string& table, const BlobSet& needed) {
  // A publish takes its lease, stores its root, moves the head and loses its lease. Read in this
  // order, its root is never seen with neither the lease nor the head.
  LACUNA_ASSIGN(const auto stored, core.store().List(table));
  LACUNA_ASSIGN(const auto stages, core.leases().List(table));
  const TableState state = core.ledger().Of(table).state();
  BlobSet watched;
  BlobSet inherited;
  for (const Leases::Stage& stage : stages) {
    // A restore that did not make the table confirmed nothing.
    const bool is_known = !stage.inherited || (stage.name == net::kRestoreStage && state.head > 0);
    (is_known ? watched : inherited).insert(stage.blobs.begin(), stage.blobs.end());
  }
  const bool is_gone = state.head > 0 && state.retention.Freed(state.head);
  LaterRoots later{.head = state.head};
  LACUNA_ASSIGN(later.rejected, Rejected(core.ledger(), table, state));
  for (const BlobStore::Stored& blob : stored) {
    if (blob.id.kind != BlobKind::kPage || needed.contains(blob.id)) continue;
    const bool leased = inherited.contains(blob.id);
    if (!leased && watched.contains(blob.id)) continue;
    const auto bytes = core.store().ReadMetadata(table, blob.id);
    const auto root = bytes ? format::Root::Parse(*bytes) : bytes.error();
    if (!root || root->number <= state.head) continue;
    if (leased && is_gone && root->number == state.head + 1 && !format::FollowsADrop(*root)) {
      continue;
    }
    later.roots.push_back({blob.id.digest, root->number, leased});
  }
  return later;
}

}  // namespace

Result<std::string> ReportLaterRoots(Core& core, std::string_view request) {
  LACUNA_ASSIGN(const auto asked, net::FromJson<LaterRootsRequest>(request));
  LACUNA_TRY(format::CheckTableName(asked.table));
  LACUNA_ASSIGN(const Inventory inventory, TakeInventory(core, asked.table));
  LACUNA_ASSIGN(const LaterRoots later, OnThisDisk(core, asked.table, inventory.needed.blobs));
  return net::ToJson(later);
}

Result<LaterRoots> GatherLaterRoots(Core& core, const std::string& table,
                                    const Inventory& inventory) {
  const BlobSet& needed = inventory.needed.blobs;
  LACUNA_ASSIGN(LaterRoots later, OnThisDisk(core, table, needed));
  Peers& peers = core.peers();
  std::set<std::string> up;
  size_t silent = 0;
  for (const net::Member& member : peers.membership().members) {
    if (peers.IsUp(member.address)) {
      up.insert(member.address);
    } else {
      ++silent;
    }
  }
  const auto questions = peers.ToOthers(up, kLaterRootsPath, net::ToJson(LaterRootsRequest{table}));
  const Peers::Patience patience = Peers::ForBlobs(needed.size() + inventory.stored.size());
  for (const auto& answer : peers.Ask(questions, patience)) {
    if (const Result<LaterRoots> theirs = ParseReply<LaterRoots>(answer)) {
      later.head = std::max(later.head, theirs->head);
      later.roots.insert(later.roots.end(), theirs->roots.begin(), theirs->roots.end());
      later.rejected.insert(theirs->rejected.begin(), theirs->rejected.end());
    } else {
      ++silent;
    }
  }
  std::erase_if(later.roots, [&](const LaterRoot& root) {
    return !root.leased && later.rejected.contains(root.id);
  });
  if (silent < net::kCopies) return later;
  return Fail(Code::kUnavailable, Reason::kTooFewOrigins,
              "{} origins do not answer, and may have later versions of table {}; start them, or "
              "`lacuna cluster forget` those that are gone for good",
              silent, table);
}

}  // namespace lacuna::origin
