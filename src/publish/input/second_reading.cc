#include "publish/input/second_reading.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "format/parquet/fields.h"
#include "format/parquet/thrift.h"
#include "mend/meaning.h"

namespace lacuna::publish {
namespace {

constexpr size_t kFootersAtOnce = 64;

// Releases up to 0.5.0 stored legacy timestamps unconverted, and without a zone. Parquet defines
// them as instants, and only Arrow's or pandas' entry can say otherwise.
bool MayHaveInstants(const format::Footer& footer, uint32_t column) {
  namespace ids = format::schema_element;
  constexpr int64_t kInt96 = 3;
  constexpr int64_t kTimestampMillis = 9;
  constexpr int64_t kTimestampMicros = 10;
  for (const std::string_view element : footer.column_schema_thrift(column)) {
    bool is_legacy = false;
    bool has_logical_type = false;
    for (const format::thrift::Field& field : format::thrift::Fields(element)) {
      if (field.id == ids::kType && format::thrift::Integer(field) == kInt96) return true;
      has_logical_type = has_logical_type || field.id == ids::kLogicalType;
      if (field.id != ids::kConvertedType) continue;
      const int64_t converted = format::thrift::Integer(field);
      is_legacy = converted == kTimestampMillis || converted == kTimestampMicros;
    }
    if (is_legacy && !has_logical_type && FindKeyValue(footer, mend::kArrowKey).empty() &&
        FindKeyValue(footer, mend::kPandasKey).empty()) {
      return true;
    }
  }
  return false;
}

}  // namespace

void AddSecondReadings(const format::Footer& footer, const format::FileFacts& facts,
                       StagedFile& file) {
  const auto count = static_cast<uint32_t>(file.schema->columns.size());
  std::vector<std::pair<uint32_t, format::Bounds>> all = file.entry.bounds.All();
  for (uint32_t column = 0; column < footer.columns().size(); ++column) {
    const std::string& type = footer.columns()[column].type;
    const bool whole = std::ranges::binary_search(facts.whole_columns, column);
    if (!whole && !MayHaveInstants(footer, column)) continue;
    format::Bounds bounds = format::Bounds::NoRows();
    for (const auto& row_group : facts.bounds) bounds = format::Union(bounds, row_group[column]);
    all.emplace_back(count + column,
                     whole ? format::ConvertBounds(bounds, type, "BIGINT") : bounds);
  }
  file.entry.bounds = format::BoundsSet(std::move(all));
}

std::vector<format::ColumnValues> ValuesOf(const StagedFile& file) {
  std::vector<format::ColumnValues> values;
  values.reserve(file.schema->columns.size());
  for (const auto& column : file.schema->columns) values.push_back({column.type});
  for (auto& [index, bounds] : file.entry.bounds.All()) {
    if (index < values.size()) {
      values[index].bounds = std::move(bounds);
    } else if (index < 2 * values.size()) {
      values[index - values.size()].second = std::move(bounds);
    }
  }
  return values;
}

std::optional<format::ColumnValues> ValuesOf(const format::FileEntry& file,
                                             const format::Footer& footer,
                                             const format::Column& column) {
  const std::optional<uint32_t> place = format::SupplyingColumn(file, footer, column);
  if (!place) return std::nullopt;
  format::ColumnValues values{footer.columns()[*place].type, format::Bounds::NoRows()};
  for (const format::Bounds& row_group : footer.bounds(*place))
    values.bounds = format::Union(values.bounds, row_group);
  if (MayHaveInstants(footer, *place)) values.second = values.bounds;
  if (format::IsFloating(values.type) && !format::IsFloating(column.type))
    values.second = format::ConvertBounds(values.bounds, values.type, "BIGINT");
  return values;
}

Result<bool> IsAllInt96(Table& table, std::span<const format::FileEntry> all,
                        const format::Column& column) {
  // Newest first, since that is where a writer's change shows.
  std::vector<format::FileEntry> files;
  for (const format::FileEntry& file : std::views::reverse(all)) {
    if (file.BoundsOf(column).may_have_value) files.push_back(file);
  }
  for (std::span<const format::FileEntry> rest = files; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kFootersAtOnce));
    LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table.Footers(batch));
    for (size_t i = 0; i < batch.size(); ++i) {
      const std::optional<uint32_t> place = format::SupplyingColumn(batch[i], *footers[i], column);
      if (place ? !MayHaveInstants(*footers[i], *place)
                : batch[i].PartitionValueOf(column) != nullptr) {
        return false;
      }
    }
    rest = rest.subspan(batch.size());
  }
  return true;
}

}  // namespace lacuna::publish
