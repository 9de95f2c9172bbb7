#include "publish/rollback.h"

#include <array>

#include "format/rollback.h"
#include "format/tree/tree_edit.h"
#include "publish/retries.h"
#include "publish/used_lists.h"

namespace lacuna::publish {

Result<Receipt> Rollback(Table& table, const std::string& version, const std::string& commit_id,
                         const Workspace& workspace) {
  LACUNA_ASSIGN(const net::Version seen, table.Resolve(""));
  LACUNA_ASSIGN(const net::Version target, table.Resolve(version));
  const std::string operation = format::RollbackOperation(target.token.number);
  const auto drafter = [&](const std::optional<Snapshot>& head) -> Result<std::optional<Draft>> {
    if (!head || head->version.token != seen.token) {
      return Fail(Code::kConflict, Reason::kTableChanged,
                  "another commit landed meanwhile, so nothing was rolled back; look at `lacuna "
                  "log {}` and try again",
                  table.name());
    }
    LACUNA_ASSIGN(const Snapshot earlier, table.Open(target));
    Draft draft = DraftRollback(table, head, earlier.root);
    format::TreeEdit edit;
    LACUNA_ASSIGN(edit.notes, RecentNotesOnLists(table, head->root.tree));
    LACUNA_ASSIGN(auto edited, format::EditTree(draft.root.tree, draft.root.columns, edit, table));
    draft.root.tree = std::move(edited.tree);
    draft.pages = std::move(edited.pages);
    return draft;
  };

  Receipt receipt;
  LACUNA_ASSIGN(receipt.pending,
                PendingCommit::Load(workspace, Sha256("rollback " + target.token.ToString())));
  LACUNA_ASSIGN(const std::string id,
                receipt.pending.IdFor(std::array{&table}, workspace, target.token.root, commit_id));
  LACUNA_ASSIGN(receipt.outcome, Commit(table, id, drafter));
  const net::Version& made = receipt.outcome.version;
  if (made.operation != operation) return CommitIdInUse(made);
  if (receipt.outcome.kind == Outcome::Kind::kRepeated && made.token.number < seen.token.number) {
    LACUNA_ASSIGN(const bool holds, OnlyUpkeepSince(table, made));
    if (!holds) return RetryUndone(made);
  }
  return receipt;
}

}  // namespace lacuna::publish
