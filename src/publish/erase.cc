#include "publish/erase.h"

#include <algorithm>
#include <set>
#include <vector>

#include "format/tree/tree.h"
#include "format/tree/tree_edit.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

// The files of the version that have the rows of those names.
Result<std::vector<FileEntry>> HoldersOf(Table& table, const format::Tree& tree,
                                         std::span<const std::string> names) {
  LACUNA_ASSIGN(auto found, format::FindFiles(tree, table, names));
  std::set<std::string> seen;
  std::vector<FileEntry> holders;
  for (std::optional<format::NamedFile>& file : found) {
    if (file && seen.insert(file->entry.name).second) holders.push_back(std::move(file->entry));
  }
  return holders;
}

RowChoice MarkedRowsOf(std::span<const FileEntry> files) {
  std::set<std::string> names;
  for (const FileEntry& file : files) names.insert(file.name);
  RowChoice choice;
  choice.may_match = [names](const format::TreeNode& node) {
    return node.marked_rows() > 0 && (node.file() == nullptr || names.contains(node.file()->name));
  };
  choice.find = [](const FileEntry& file, PartialCopy& /*copy*/, size_t /*threads_max*/) {
    return Result<Chosen>(Chosen{file.marks});
  };
  return choice;
}

}  // namespace

Erased PlanErasure(const Snapshot& snapshot, std::span<const FileEntry> files) {
  Erased plan{.outcome = {Outcome::Kind::kUnchanged, snapshot.version}};
  for (const FileEntry& file : files) {
    if (file.marks.empty()) continue;
    ++plan.files;
    plan.rows += file.marks.count();
    plan.bytes += file.size;
  }
  return plan;
}

Result<Erased> Erase(Table& table, const Snapshot& snapshot, std::span<const FileEntry> files,
                     const Workspace& workspace) {
  Erased done = PlanErasure(snapshot, files);
  if (done.files == 0) return done;
  std::vector<std::string> names;
  for (const FileEntry& file : files) {
    if (!file.marks.empty()) names.push_back(file.name);
  }
  RowRemover remover(table, workspace);
  remover.StartWriting();
  const auto drafter = [&](const std::optional<Snapshot>& head) -> Result<std::optional<Draft>> {
    if (!head) {
      return Fail(Code::kConflict, Reason::kTableChanged, "{} was dropped meanwhile", table.name());
    }
    Draft draft = DraftAfter(table, head);
    format::Root& root = draft.root;
    LACUNA_ASSIGN(const std::vector<FileEntry> holders, HoldersOf(table, root.tree, names));
    done = PlanErasure(*head, holders);
    if (done.files == 0) return std::optional<Draft>();
    LACUNA_ASSIGN(Deletion erased, remover.Delete(root, MarkedRowsOf(holders), Means::kErase));
    const format::TreeEdit edit{.remove = std::move(erased.emptied),
                                .update = std::move(erased.updated)};
    LACUNA_ASSIGN(auto edited, format::EditTree(root.tree, root.columns, edit, table));
    root.operation = "compact";
    root.remarks["erased_rows"] = std::to_string(done.rows);
    root.tree = std::move(edited.tree);
    draft.pages = std::move(edited.pages);
    return draft;
  };
  LACUNA_ASSIGN(done.outcome, Commit(table, NewCommitId(), drafter));
  return done;
}

}  // namespace lacuna::publish
