#include "publish/feed/pandas_index.h"

#include <arrow/array.h>
#include <arrow/table.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <nlohmann/json.hpp>
#include <optional>

#include "base/text.h"

namespace lacuna::publish {
namespace {

using Json = nlohmann::json;

// Whether the values follow one another in the index. A batch may be any part of its table.
bool IsRunOf(const Json& index, const arrow::ChunkedArray& column) {
  using Wide = __int128_t;
  const auto is_integer = [&](const char* key) {
    return index.value(key, Json()).is_number_integer();
  };
  if (!is_integer("start") || !is_integer("stop") || !is_integer("step")) return false;
  const Wide start = index["start"].get<int64_t>();
  const Wide stop = index["stop"].get<int64_t>();
  const Wide step = index["step"].get<int64_t>();
  if (step == 0 || column.type()->id() != arrow::Type::INT64 || column.null_count() > 0)
    return false;
  std::optional<Wide> last;
  for (const auto& chunk : column.chunks()) {
    const auto& values = static_cast<const arrow::Int64Array&>(*chunk);
    for (int64_t row = 0; row < values.length(); ++row) {
      const Wide value = values.Value(row);
      const bool is_within =
          step > 0 ? start <= value && value < stop : stop < value && value <= start;
      const bool is_in_step = last ? value - *last == step : (value - start) % step == 0;
      if (!is_within || !is_in_step) return false;
      last = value;
    }
  }
  return true;
}

}  // namespace

Status RefuseIndexInMetadata(const arrow::Table& batch) {
  const arrow::Schema& schema = *batch.schema();
  constexpr const char* kPandasKey = "pandas";
  if (!schema.metadata() || !schema.metadata()->Contains(kPandasKey)) return {};
  // Only the list of indexes and their fields are kept, so the depth of the rest does not matter.
  const auto is_shallow = [](int depth, Json::parse_event_t, const Json&) { return depth <= 3; };
  const Json entry = Json::parse(*schema.metadata()->Get(kPandasKey), is_shallow, false);
  if (!entry.is_object()) return {};
  for (const Json& index : entry.value("index_columns", Json::array())) {
    if (!index.is_object()) continue;  // It is the name of a column that has the index's values.
    const Json name = index.value("name", Json());
    const bool is_default =
        name.is_null() && index.value("start", Json()) == 0 && index.value("step", Json()) == 1;
    if (is_default) continue;
    if (const auto column =
            name.is_string() ? batch.GetColumnByName(name.get<std::string>()) : nullptr) {
      if (IsRunOf(index, *column)) continue;
      return Fail(Code::kInvalid, Reason::kBadArrowData,
                  "its pandas index and a column are both named {}, and differ. Rename one and "
                  "convert the frame with "
                  "pyarrow.Table.from_pandas(frame, preserve_index=True), or leave the index out "
                  "with preserve_index=False",
                  Printable(name.dump()));
    }
    return Fail(Code::kInvalid, Reason::kBadArrowData,
                "its pandas index {} is only in the schema's metadata, which does not say which "
                "row has which value. Convert the frame with pyarrow.Table.from_pandas(frame, "
                "preserve_index=True) to store the index, or with preserve_index=False to leave it "
                "out",
                name.is_null() ? "without a name" : Printable(name.dump()));
  }
  return {};
}

}  // namespace lacuna::publish
