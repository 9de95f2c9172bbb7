#include "format/changes/earlier_columns.h"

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

}  // namespace

EarlierColumns MatchColumns(const Root& earlier, const Root& later) {
  // Otherwise a column has kept all the names that the earlier version's files have for it.
  const bool may_have_gone_back = LastPossibleRollback(later) > earlier.number;
  EarlierColumns matched{later.columns};
  for (Column& column : matched.columns) {
    const Column* same = FindSameColumn(earlier.columns, column);
    const Column* before = same != nullptr ? same : FindColumn(earlier.columns, column.name);
    // One that was renamed has left its name to a new column.
    if (before != same && FindSameColumn(later.columns, *before) != nullptr) before = nullptr;
    if (before == nullptr && column.added_at > earlier.number) continue;
    matched.read_shared_files_alike &= same != nullptr;
    if (before == nullptr) {
      column = {column.id, column.name, column.type, earlier.number + 1};
      continue;
    }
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
