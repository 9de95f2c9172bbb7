#include "sync/iceberg/metadata.h"

#include <algorithm>
#include <charconv>
#include <map>

#include "base/text.h"
#include "sync/iceberg/avro.h"
#include "sync/source_schema.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;
using NamesById = std::map<int, std::vector<std::string>>;

bool IsMetadataFile(std::string_view url) {
  return url.ends_with(".metadata.json") || url.ends_with(".metadata.json.gz");
}

// They are named v7.metadata.json, or 00007-UUID.metadata.json. A writer that lost a race leaves a
// second file of one number, and a table that was dropped and made again a second number 0.
Result<std::optional<Object>> FindLatest(Store& store, const std::string& root) {
  LACUNA_ASSIGN(const std::vector<Object> listing, store.List({root + "/metadata"}));
  std::multimap<uint64_t, const Object*> numbered;
  for (const Object& object : listing) {
    const std::string_view name =
        object.base_name().substr(object.base_name().starts_with('v') ? 1 : 0);
    uint64_t number = 0;
    const auto [end, error] = std::from_chars(name.begin(), name.end(), number);
    if (IsMetadataFile(name) && error == std::errc() && (*end == '-' || *end == '.')) {
      numbered.emplace(number, &object);
    }
  }
  if (numbered.empty()) return std::nullopt;
  for (const uint64_t number : {numbered.rbegin()->first, uint64_t{0}}) {
    if (numbered.count(number) < 2) continue;
    return Fail(
        Code::kInvalid, Reason::kAmbiguousSource,
        "{}/metadata has several files of the number {}, and only the table's catalog knows "
        "which counts; give the .metadata.json file that it names as the source",
        Printable(root), number);
  }
  return *numbered.rbegin()->second;
}

void AddMappedNames(const Json& mapping, NamesById& names) {
  for (std::vector<const Json*> lists = {&mapping}; !lists.empty();) {
    const Json& fields = *lists.back();
    lists.pop_back();
    for (const Json& field : fields) {
      if (field.contains("field-id")) names[field["field-id"]] = field.at("names");
      if (field.contains("fields")) lists.push_back(&field["fields"]);
    }
  }
}

// Whether each column has had one name, and each name one column.
bool NamesAreSteady(const Json& schemas) {
  std::map<Json, Json> partners;
  for (const Json& schema : schemas) {
    for (const Json& field : schema.at("fields")) {
      const Json& id = field.at("id");
      const Json& name = field.at("name");
      if (partners.emplace(id, name).first->second != name) return false;
      if (partners.emplace(name, id).first->second != id) return false;
    }
  }
  return true;
}

const Json& CurrentSchema(const Json& metadata) {
  if (!metadata.contains("schemas")) return metadata.at("schema");
  for (const Json& schema : metadata["schemas"]) {
    if (schema.at("schema-id") == metadata.at("current-schema-id")) return schema;
  }
  throw std::runtime_error("it lacks its current schema");
}

}  // namespace

Result<std::optional<IcebergMetadata>> ReadIcebergMetadata(Store& store,
                                                           const std::string& source) {
  IcebergMetadata metadata{source};
  std::optional<Object> file;
  if (IsMetadataFile(source)) {
    LACUNA_ASSIGN(file, store.Stat(source));
    metadata.root = source.substr(0, source.rfind('/', source.rfind('/') - 1));
  } else {
    LACUNA_ASSIGN(file, FindLatest(store, source));
  }
  if (!file) return std::nullopt;
  metadata.url = file->url;
  LACUNA_ASSIGN(const std::string bytes, store.Read(*file));
  LACUNA_TRY(CatchBadMetadata(metadata.url, [&] {
    metadata.json = Json::parse(bytes.starts_with("\x1f\x8b") ? Gunzip(bytes) : bytes);
    return Status();
  }));
  return metadata;
}

Result<std::vector<SourceColumn>> IcebergColumns(const Json& metadata) {
  // Files that were added to the table as they were have no ids, and go by these names.
  NamesById names;
  const Json properties = metadata.value("properties", Json::object());
  AddMappedNames(Json::parse(properties.value("schema.name-mapping.default", "[]")), names);
  const bool by_own_names = names.empty() && NamesAreSteady(metadata.value("schemas", Json()));
  const auto identify = [&](const Json& json, mend::Field& field) -> Status {
    const int id = json.at("id");
    field.id = id;
    field.is_found_by_id = true;
    field.stored_names = by_own_names ? std::vector{field.name} : names[id];
    if (json.value("initial-default", Json()).is_null()) return {};
    return Unsupported("a default value for the column '" + field.name + "'",
                       "sync a copy in which the values are written out");
  };
  const SchemaDialect dialect{{{"boolean", "BOOLEAN"},
                               {"int", "INTEGER"},
                               {"long", "BIGINT"},
                               {"float", "FLOAT"},
                               {"double", "DOUBLE"},
                               {"string", "VARCHAR"},
                               {"binary", "BLOB"},
                               {"uuid", "UUID"},
                               {"date", "DATE"},
                               {"time", "TIME"},
                               {"timestamp", "TIMESTAMP"},
                               {"timestamptz", "TIMESTAMPTZ"}},
                              "element",
                              "key",
                              "value",
                              identify};
  return ReadColumns(CurrentSchema(metadata), dialect);
}

Result<std::string> IcebergUrl(const IcebergMetadata& metadata, std::string_view path) {
  std::string_view old_root = metadata.json.at("location").get_ref<const std::string&>();
  while (old_root.ends_with('/')) old_root.remove_suffix(1);
  const bool below = path.starts_with(old_root) && path.substr(old_root.size()).starts_with('/');
  // The metadata may also be kept apart from the table, which has then not moved.
  if (!below || !metadata.url.starts_with(metadata.root + "/metadata/")) {
    return FollowUrl(metadata.root, path);
  }
  return metadata.root + std::string(path.substr(old_root.size()));
}

}  // namespace lacuna::sync
