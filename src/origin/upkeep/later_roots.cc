#include "origin/upkeep/later_roots.h"

#include <algorithm>
#include <cstdlib>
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

Result<StoredRoots::Roots> RootsBeyondHead(Core& core, const std::string& table) {
  uint64_t head = core.ledger().Of(table).state().head;
  // The roots up to a later head may have been forgotten meanwhile.
  for (uint64_t tried = UINT64_MAX; tried != head; head = core.ledger().Of(table).state().head) {
    tried = head;
    if (auto known = core.store().roots().Above(table, head)) return *std::move(known);
  }
  LACUNA_ASSIGN(const auto copies, core.store().List(table));
  return SearchForRoots(core.store(), table, head, copies);
}

// Whether the root is of a table that was made after that version of its name.
bool IsOfTableAfter(const format::Root& root, uint64_t number) {
  const auto first = root.properties.find(format::kFirstVersionProperty);
  return format::FollowsADrop(root) || (first != root.properties.end() &&
                                        std::strtoull(first->second.c_str(), nullptr, 10) > number);
}

Result<LaterRoots> OnThisDisk(Core& core, const std::string& table) {
  // A publish takes its lease, stores its root, moves the head and loses its lease. Read in this
  // order, its root is never seen with neither the lease nor the head.
  LACUNA_ASSIGN(const StoredRoots::Roots stored, RootsBeyondHead(core, table));
  std::map<Digest, std::vector<Leases::Stage>> stages_by_root;
  for (const auto& [number, id] : stored) {
    stages_by_root[id] = core.leases().StagesWith(table, {BlobKind::kPage, id});
  }
  const TableState state = core.ledger().Of(table).state();
  // A restore that did not make the table confirmed nothing.
  const auto is_watched = [&](const Leases::Stage& stage) {
    return !stage.inherited || (stage.name == net::kRestoreStage && state.head > 0);
  };
  const bool is_gone = state.head > 0 && state.retention.Freed(state.head);
  LaterRoots later{.head = state.head};
  LACUNA_ASSIGN(later.rejected, Rejected(core.ledger(), table, state));
  for (const auto& [id, stages] : stages_by_root) {
    const bool leased = !std::ranges::all_of(stages, is_watched);
    if (!leased && !stages.empty()) continue;
    const auto bytes = core.store().ReadMetadata(table, {BlobKind::kPage, id});
    const auto root = bytes ? format::Root::Parse(*bytes) : bytes.error();
    if (!root || root->number <= state.head) continue;
    if (leased && is_gone && !IsOfTableAfter(*root, state.head)) continue;
    later.roots.push_back({id, root->number, leased});
  }
  return later;
}

}  // namespace

StoredRoots::Roots SearchForRoots(BlobStore& store, const std::string& table, uint64_t head,
                                  const std::vector<BlobStore::Stored>& copies) {
  StoredRoots::Roots roots;
  for (const BlobStore::Stored& copy : copies) {
    if (copy.id.kind != BlobKind::kPage) continue;
    const auto bytes = store.ReadMetadata(table, copy.id);
    const auto root = bytes ? format::Root::Parse(*bytes) : bytes.error();
    if (root && root->number > head) roots.emplace(root->number, copy.id.digest);
  }
  store.roots().NoteSearched(table, head, roots);
  return roots;
}

Result<std::string> ReportLaterRoots(Core& core, std::string_view request) {
  LACUNA_ASSIGN(const auto asked, net::FromJson<LaterRootsRequest>(request));
  LACUNA_TRY(format::CheckTableName(asked.table));
  LACUNA_ASSIGN(const LaterRoots later, OnThisDisk(core, asked.table));
  return net::ToJson(later);
}

Result<LaterRoots> GatherLaterRoots(Core& core, const std::string& table) {
  LACUNA_ASSIGN(LaterRoots later, OnThisDisk(core, table));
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
  // One that has just started has to search its disk.
  const Peers::Patience patience = Peers::ForBlobs(core.store().usage().blobs);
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
