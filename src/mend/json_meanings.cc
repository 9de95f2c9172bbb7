// The keys of pandas and Spark.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "format/bounds.h"
#include "mend/cells.h"
#include "mend/meaning.h"

namespace lacuna::mend {
namespace {

using Json = nlohmann::json;
using Kind = Meaning::Kind;

constexpr int kDepthMax = 200;

template <typename Read>
auto Parse(std::string_view writer, std::string_view value, const Read& read) {
  try {
    return read(Json::parse(WithoutNonNumbers(value)));
  } catch (const Json::exception&) {
    throw Failure(Fail(Code::kInvalid, Reason::kBadFooter,
                       "its {} metadata is damaged, so its types are unknown; write the file again",
                       writer));
  }
}

std::string TextOf(const Json& object, const char* key) {
  const auto found = object.find(key);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

Meaning MeaningOfPandasColumn(const Json& column) {
  const std::string type = TextOf(column, "numpy_type");
  const std::string detail = type.substr(type.find('[') + 1, type.find(']') - type.find('[') - 1);
  if (type.starts_with("period[")) return {Kind::kPeriod, 1, detail};
  if (type.starts_with("timedelta64")) {
    const std::map<std::string, int64_t> units = {{"s", 1e9}, {"ms", 1e6}, {"us", 1e3}};
    return {Kind::kDuration, units.contains(detail) ? units.at(detail) : 1};
  }
  const std::string kind = TextOf(column, "pandas_type");
  return {.kind = kind == "datetimetz" ? Kind::kInstant : Kind::kNone,
          .has_no_zone = kind == "datetime"};
}

void AddSparkLeaves(const Json& type, int depth, std::vector<Meaning>& leaves) {
  if (type.is_string() || depth > kDepthMax) {
    const std::string name = type;
    if (name == "variant") {
      leaves.insert(leaves.end(), 2, {Kind::kVariant});
    } else if (name.starts_with("interval year") || name.starts_with("interval month")) {
      leaves.push_back({Kind::kMonths});
    } else {
      leaves.push_back({name.starts_with("interval ") ? Kind::kDuration : Kind::kNone, 1000});
    }
    return;
  }
  for (const char* part : {"sqlType", "elementType", "keyType", "valueType"}) {
    if (type.contains(part)) AddSparkLeaves(type[part], depth + 1, leaves);
  }
  if (!type.contains("fields")) return;
  for (const Json& field : type["fields"]) AddSparkLeaves(field.at("type"), depth + 1, leaves);
}

}  // namespace

std::string WithoutNonNumbers(std::string_view text) {
  std::string json;
  for (bool quoted = false; !text.empty();) {
    size_t length = quoted && text.front() == '\\' ? 2 : 1;
    if (text.front() == '"') quoted = !quoted;
    if (!quoted && (text.starts_with("NaN") || text.starts_with("Infinity"))) {
      length = text.front() == 'N' ? 3 : 8;
      json += '0';
    } else {
      json += text.substr(0, length);
    }
    text.remove_prefix(std::min(length, text.size()));
  }
  return json;
}

ColumnMeanings PandasMeanings(std::string_view value) {
  return Parse("pandas", value, [](const Json& json) {
    ColumnMeanings columns;
    for (const Json& column : json.at("columns")) {
      const std::string name =
          TextOf(column, column.contains("field_name") ? "field_name" : "name");
      columns[name] = {MeaningOfPandasColumn(column)};
    }
    return columns;
  });
}

ColumnMeanings SparkMeanings(std::string_view value) {
  // Spark 1.0 wrote Scala's text, and had no intervals or variants.
  if (value.find("interval ") == std::string_view::npos &&
      value.find("\"variant\"") == std::string_view::npos)
    return {};
  return Parse("Spark", value, [](const Json& json) {
    ColumnMeanings columns;
    for (const Json& field : json.at("fields")) {
      AddSparkLeaves(field.at("type"), 0, columns[field.at("name")]);
    }
    return columns;
  });
}

std::vector<RangeIndex> PandasRangeIndexes(std::string_view value) {
  return Parse("pandas", value, [](const Json& json) {
    std::vector<RangeIndex> indexes;
    if (!json.contains("index_columns")) return indexes;
    for (const Json& index : json["index_columns"]) {
      if (TextOf(index, "kind") != "range" || index.at("name").is_null()) continue;
      const Json& name = index["name"];
      if (name.is_structured()) continue;  // A tuple, which names no column.
      const int64_t start = index.at("start");
      const int64_t step = index.at("step");
      const auto span = format::Int128{index.at("stop").get<int64_t>()} - start;
      const auto rows = step == 0 ? 0 : (span + step + (step < 0 ? 1 : -1)) / step;
      indexes.push_back({name.is_string() ? name.get<std::string>() : name.dump(), start, step,
                         std::max<int64_t>(static_cast<int64_t>(rows), 0)});
    }
    return indexes;
  });
}

}  // namespace lacuna::mend
