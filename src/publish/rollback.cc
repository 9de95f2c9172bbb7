#include "publish/rollback.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "format/new_table.h"
#include "format/rollback.h"
#include "format/tree/tree_edit.h"
#include "publish/columns/passed_names.h"
#include "publish/input/reencoding.h"
#include "publish/retries.h"
#include "publish/rows/evaluator.h"
#include "publish/rows/sort_order.h"
#include "publish/used_lists.h"

namespace lacuna::publish {

namespace {

// How later files are to be stored is no part of a version's contents.
void KeepSettings(const format::Root& head, format::Root& draft, const Workspace& workspace) {
  const auto keep = [&](const std::string& key) {
    draft.properties.erase(key);
    if (head.properties.contains(key)) draft.properties[key] = head.properties.at(key);
  };
  keep(kKeepEncodingProperty);
  const SortOrder order = SortOrder::Of(head.properties);
  if (order == SortOrder::Of(draft.properties)) return;
  if (!order.keys.empty() &&
      !workspace.evaluator
           ->ColumnsUsed({Clause::Kind::kOrder, order.keys, KeyColumns(draft, {}, {})})
           .ok()) {
    workspace.note(
        std::format("the order '{}' does not suit that version's columns, so the table has that "
                    "version's order again",
                    order.keys));
    return;
  }
  for (const auto& [key, value] : order.Properties()) keep(key);
}

// The origins find an id only in the latest table of a name, but a rollback to an earlier one may
// have landed in that. One whose token was seen is over, unless the user gave its id.
Status CheckNotMadeBefore(Table& table, uint64_t head, uint64_t target, const std::string& id) {
  const std::string operation = format::RollbackOperation(target);
  for (uint64_t newest = head; newest > target;) {
    const uint64_t count = std::min<uint64_t>(newest - target, net::kHistoryPageMax);
    LACUNA_ASSIGN(const auto page, table.tier().History(table.name(), {newest, count}));
    for (const net::Version& version : page) {
      if (version.commit_id != id || version.operation != operation) continue;
      if (!id.starts_with(net::kSeriesIdPrefix)) return RetryUndone(version);
      LACUNA_ASSIGN(const net::SeenReply reply,
                    table.tier().Seen(table.name(), {.number = version.token.number}));
      if (!reply.seen) return RetryUndone(version);
    }
    newest -= count;
  }
  return {};
}

}  // namespace

Result<Receipt> Rollback(Table& table, const std::string& version, const std::string& commit_id,
                         const Workspace& workspace) {
  LACUNA_ASSIGN(const net::Version seen, table.Resolve(""));
  LACUNA_ASSIGN(const net::Version target, table.Resolve(version));
  const std::string operation = format::RollbackOperation(target.token.number);
  Receipt receipt;
  LACUNA_ASSIGN(receipt.pending,
                PendingCommit::Load(workspace, Sha256("rollback " + target.token.ToString())));
  LACUNA_ASSIGN(const std::string id,
                receipt.pending.IdFor(std::array{&table}, workspace, target.token.root, commit_id));
  bool changes_table = false;
  const auto drafter = [&](const std::optional<Snapshot>& head) -> Result<std::optional<Draft>> {
    if (!head || head->version.token != seen.token) {
      return Fail(Code::kConflict, Reason::kTableChanged,
                  "another commit landed meanwhile, so nothing was rolled back; look at `lacuna "
                  "log {}` and try again",
                  table.name());
    }
    LACUNA_ASSIGN(const Snapshot earlier, table.Open(target));
    Draft draft = DraftRollback(table, head, earlier.root);
    if (format::SameTable(head->root, earlier.root)) {
      KeepSettings(head->root, draft.root, workspace);
    } else {
      changes_table = true;
      LACUNA_TRY(CheckNotMadeBefore(table, seen.token.number, target.token.number, id));
    }
    NoteNamesPassedBack(head->root, draft.root);
    format::TreeEdit edit;
    LACUNA_ASSIGN(edit.notes, RecentNotesOnLists(table, head->root.tree));
    LACUNA_ASSIGN(auto edited, format::EditTree(draft.root.tree, draft.root.columns, edit, table));
    draft.root.tree = std::move(edited.tree);
    draft.pages = std::move(edited.pages);
    return draft;
  };

  LACUNA_ASSIGN(receipt.outcome, Commit(table, id, drafter));
  const net::Version& made = receipt.outcome.version;
  if (made.operation != operation) return CommitIdInUse(made);
  // Only now can the origins find an interrupted run in that table, which the given id is to end.
  if (changes_table && !commit_id.empty()) {
    std::ignore =
        receipt.pending.IdFor(std::array{&table}, workspace, target.token.root, commit_id);
  }
  if (receipt.outcome.kind == Outcome::Kind::kRepeated && made.token.number < seen.token.number) {
    LACUNA_ASSIGN(const bool holds, OnlyUpkeepSince(table, made));
    if (!holds) return RetryUndone(made);
  }
  return receipt;
}

}  // namespace lacuna::publish
