#include "format/tree/appended.h"

#include <algorithm>
#include <charconv>

#include "format/tree/page_search.h"
#include "format/tree/tree.h"

namespace lacuna::format {
namespace {

uint64_t AppendedSince(const Root& root) {
  uint64_t number = root.number;
  if (const auto remark = root.remarks.find(kAppendedRemark); remark != root.remarks.end()) {
    const std::string_view digits = remark->second;
    std::from_chars(digits.begin(), digits.end(), number);
  }
  return number;
}

uint64_t StoredRows(const TreeNode& node) { return node.rows() + node.marked_rows(); }

// A new column is null in them, and a wider type holds what they had. Neither is so of a column
// that comes from folders.
bool KeepsValuesOfOldRows(const Root& draft, const Root& parent) {
  const auto is_kept = [&](const Column& old) {
    const Column* now = FindColumn(draft.columns, old.name);
    if (now == nullptr || old.partition) return now != nullptr && *now == old;
    Column widened = old;
    widened.id = now->id;
    widened.type = now->type;
    return *now == widened;
  };
  const auto is_old_or_null = [&](const Column& column) {
    return FindColumn(parent.columns, column.name) != nullptr ||
           (!column.partition && column.added_at > parent.number);
  };
  return draft.columns == parent.columns || (std::ranges::all_of(parent.columns, is_kept) &&
                                             std::ranges::all_of(draft.columns, is_old_or_null));
}

}  // namespace

void MarkOnlyAppended(Root& draft, const Root& parent) {
  if (!KeepsValuesOfOldRows(draft, parent)) return;
  draft.remarks[kAppendedRemark] = std::to_string(AppendedSince(parent));
}

bool OnlyAppendedSince(const Root& root, uint64_t number) {
  return number <= root.number && AppendedSince(root) <= number;
}

Result<AppendedRows> FindAppendedRows(const Root& earlier, const Root& later, PageSource& pages) {
  LACUNA_CHECK(OnlyAppendedSince(later, earlier.number));
  AppendedRows found{.old_rows = earlier.tree.summary.rows + earlier.tree.summary.marked_rows};
  std::vector<TreeNode> nodes;
  if (later.tree.files) nodes.emplace_back(later.tree);
  while (true) {
    auto first_new = nodes.begin();
    for (; first_new != nodes.end() && StoredRows(*first_new) <= found.old_rows; ++first_new)
      found.old_rows -= StoredRows(*first_new);
    nodes.erase(nodes.begin(), first_new);
    if (std::ranges::all_of(nodes, &TreeNode::file)) break;
    LACUNA_ASSIGN(nodes, OpenNodes(nodes, pages));
  }
  if (nodes.empty() && found.old_rows > 0) return BadTree("it lacks rows of an earlier version");
  for (const TreeNode& node : nodes) found.files.push_back(*node.file());
  return found;
}

}  // namespace lacuna::format
