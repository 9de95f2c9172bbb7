#include "format/changes/earlier_columns.h"

#include <algorithm>
#include <utility>

#include "format/columns/widening.h"
#include "format/rollback.h"

namespace lacuna::format {
namespace {

Column UnderName(Column column, const std::string& name) {
  if (column.name != name && column.stored_names.empty())
    column.stored_names = {{column.name, column.added_at}};
  column.name = name;
  return column;
}

// --replace-all starts each column anew, with all the names that it had.
const Column* FindNamesake(const Root& earlier, const Root& later, const Column& column) {
  std::vector<std::string_view> names = {column.name};
  for (const StoredColumnName& stored : column.stored_names) names.emplace_back(stored.name);
  for (const std::string_view name : names) {
    const Column* before = FindColumn(earlier.columns, name);
    // One that was renamed has left its name to a new column.
    if (before == nullptr || FindSameColumn(later.columns, *before) != nullptr) continue;
    // Of the later columns that have had the name, it is the first.
    const auto since = [&](const Column& each) {
      if (each.stored_names.empty())
        return SameColumnName(each.name, name) ? each.added_at : UINT64_MAX;
      const auto stored = std::ranges::find_if(
          each.stored_names, std::bind_front(SameColumnName, name), &StoredColumnName::name);
      return stored == each.stored_names.end() ? UINT64_MAX : stored->since;
    };
    if (std::ranges::min_element(later.columns, {}, since)->id == column.id) return before;
  }
  return nullptr;
}

}  // namespace

EarlierColumns MatchColumns(const Root& earlier, const Root& later) {
  // Otherwise a column has kept all the names that the earlier version's files have for it.
  const bool may_have_gone_back = LastPossibleRollback(later) > earlier.number;
  EarlierColumns matched{later.columns};
  for (Column& column : matched.columns) {
    const Column* same = FindSameColumn(earlier.columns, column);
    const Column* before = same != nullptr ? same : FindNamesake(earlier, later, column);
    if (before == nullptr && column.added_at > earlier.number) continue;
    matched.read_shared_files_alike &= same != nullptr;
    if (before == nullptr) {
      column = {column.id, column.name, column.type, earlier.number + 1};
      continue;
    }
    // A folder's text is read anew under another type, so that '08' becomes 8.
    if (before->type != column.type &&
        (before->partition || column.partition || column.type_chosen))
      matched.read_shared_files_alike = false;
    Column own = UnderName(*before, column.name);
    if (own.type == column.type ||
        HoldsWithoutLoss(column.type, own.type, earlier.tree.summary.BoundsOf(*before))) {
      if (same != nullptr && !may_have_gone_back) continue;
      if (!HoldBoundsAlike(own.type, column.type)) own.id = column.id;
      own.type = column.type;
    }
    column = std::move(own);
  }
  return matched;
}

}  // namespace lacuna::format
