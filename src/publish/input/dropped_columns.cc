#include "publish/input/dropped_columns.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/text.h"
#include "mend/without_columns.h"
#include "publish/input/description.h"

namespace lacuna::publish {
namespace {

bool IsAmong(std::span<const std::string> names, const std::string& name) {
  return std::ranges::any_of(names, std::bind_front(format::SameColumnName, name));
}

}  // namespace

std::vector<std::string> DroppedAfter(const format::Root& root, const ColumnEdits& edits,
                                      const StagedFile& file) {
  if (edits.empty()) return root.dropped_columns;
  format::Root edited = root;
  Problems judged_later;
  SchemaChange(edited, {}).Edit(edits, {&file, 1}, judged_later);
  return std::move(edited.dropped_columns);
}

Status CheckDroppedColumns(std::span<const std::string> dropped, const StagedFile& file,
                           Code code) {
  if (file.entry.written_at != 0) return {};
  for (const format::FileFacts::Column& column : file.schema->columns) {
    if (IsStored(column) != IsAmong(dropped, column.name)) continue;
    return Fail(code, Reason::kTableChanged,
                "it was staged {} its column '{}', which {}; publish or stage it again",
                IsStored(column) ? "with" : "without", Printable(column.name),
                IsStored(column) ? "is now dropped and must not be stored"
                                 : "was dropped then and no longer is");
  }
  return {};
}

Status LeaveOutDropped(std::span<const std::string> dropped, SchemaPool& schemas,
                       format::FileFacts& facts, format::SealedFile& sealed, StagedFile& staged) {
  std::set<uint32_t> places;
  std::vector<format::FileFacts::Column> columns;
  for (uint32_t place = 0; const format::FileColumn& column : sealed.footer->columns()) {
    const bool is_dropped = IsAmong(dropped, column.name);
    if (is_dropped) places.insert(place);
    columns.push_back({column.name, is_dropped ? "" : column.type});
    ++place;
  }
  if (places.size() == columns.size()) {
    return Fail(Code::kInvalid, Reason::kColumnsChanged,
                "all its columns are dropped; leave the file out, or start one of them again, as "
                "with `--add-column {}`",
                Printable(columns.front().name));
  }
  // A sorted file has its rows in another order than its source, so it names none.
  const auto source =
      staged.order.keys.empty() ? std::optional(staged.published_id()) : std::nullopt;
  LACUNA_TRY(mend::LeaveOutColumns(places, source, sealed, facts));
  std::ranges::stable_partition(columns, IsStored);
  staged.schema = schemas.Intern(std::move(columns));
  DescribeInstead(*sealed.footer, facts, staged);
  return {};
}

}  // namespace lacuna::publish
