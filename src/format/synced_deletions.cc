#include "format/synced_deletions.h"

#include <charconv>

#include "format/new_table.h"

namespace lacuna::format {

Status CheckNoSyncedDeletion(const Root& earlier, const Root& later) {
  const auto found = later.properties.find(kThinnedAtProperty);
  if (found == later.properties.end() || !SameTable(earlier, later)) return {};
  const std::string_view text = found->second;
  uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number);
  if (number <= earlier.number) return {};
  return Fail(
      Code::kInvalid, Reason::kRowsMixed,
      "the source of {0} deleted rows in {0}@{1}. rows_since used to give the rest of their "
      "files again for this table, and now would not show it; use changes_since('{0}', {2}), "
      "with WHERE _change = 'insert' for just the new rows",
      later.table, number, earlier.number);
}

}  // namespace lacuna::format
