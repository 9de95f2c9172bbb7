#include "publish/columns/unscaled_decimals.h"

#include <algorithm>
#include <vector>

#include "base/text.h"
#include "format/parquet/fields.h"
#include "format/parquet/thrift.h"

namespace lacuna::publish {
namespace {

using format::thrift::Field;
using format::thrift::Fields;

constexpr size_t kFootersAtOnce = 64;

// 0 unless the LogicalType is a decimal.
int64_t ScaleOf(const Field& logical_type) {
  constexpr int16_t kDecimal = 5;
  constexpr int16_t kScale = 1;
  for (const Field& kind : Fields(logical_type.value)) {
    if (kind.id != kDecimal) continue;
    for (const Field& field : Fields(kind.value)) {
      if (field.id == kScale) return format::thrift::Integer(field);
    }
  }
  return 0;
}

bool IsReadUnscaled(std::string_view schema_element) {
  int64_t scale = 0;
  for (const Field& field : Fields(schema_element)) {
    if (field.id == format::schema_element::kConvertedType) return false;
    if (field.id == format::schema_element::kLogicalType) scale = ScaleOf(field);
  }
  return scale != 0;
}

Status RefuseIn(Table& table, std::span<const format::FileEntry> files,
                const format::Column& column) {
  while (!files.empty()) {
    const auto batch = files.first(std::min(files.size(), kFootersAtOnce));
    LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table.Footers(batch));
    for (size_t i = 0; i < batch.size(); ++i) {
      const auto place = format::SupplyingColumn(batch[i], *footers[i], column);
      if (!place || !std::ranges::any_of(footers[i]->column_schema_thrift(*place), IsReadUnscaled))
        continue;
      return Fail(Code::kInvalid, Reason::kTypeMismatch,
                  "an earlier release read the decimals of '{0}' in {1} without their scale, so "
                  "that 101.25 became 10125, and new files would stand beside those values. "
                  "`lacuna check {2}` lists such files, with the command that replaces each. In a "
                  "synced folder, touch them all and sync again",
                  Printable(column.name), Printable(batch[i].name), table.name());
    }
    files = files.subspan(batch.size());
  }
  return {};
}

}  // namespace

Status RefuseUnscaledDecimals(Table& table, std::span<const format::Column> before,
                              std::span<const format::Column> after, const StayingFiles& staying) {
  for (const format::Column& column : after) {
    if (column.type.find("DECIMAL") == std::string::npos) continue;
    const format::Column* old = format::FindColumn(before, column.name);
    if (old == nullptr || old->type == column.type) continue;
    LACUNA_ASSIGN(const std::span<format::FileEntry> files, staying());
    LACUNA_TRY(RefuseIn(table, files, column));
  }
  return {};
}

}  // namespace lacuna::publish
