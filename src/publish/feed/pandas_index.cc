#include "publish/feed/pandas_index.h"

#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <nlohmann/json.hpp>

#include "base/text.h"

namespace lacuna::publish {

Status RefuseIndexInMetadata(const arrow::Schema& schema) {
  using Json = nlohmann::json;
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
    if (is_default ||
        (name.is_string() && !schema.GetAllFieldIndices(name.get<std::string>()).empty()))
      continue;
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
