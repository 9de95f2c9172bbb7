#include "sync/iceberg/metadata.h"

#include <algorithm>
#include <map>

#include "sync/iceberg/avro.h"
#include "sync/metadata_json.h"
#include "sync/source_schema.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;
using NamesById = std::map<int, std::vector<std::string>>;

std::string WithoutFinalSlashes(std::string url) {
  return url.erase(url.find_last_not_of('/') + 1);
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

}  // namespace

const Json& CurrentSchema(const Json& metadata) {
  if (!metadata.contains("schemas")) return metadata.at("schema");
  for (const Json& schema : metadata["schemas"]) {
    if (schema.at("schema-id") == metadata.at("current-schema-id")) return schema;
  }
  throw std::runtime_error("it lacks its current schema");
}

Error UnsupportedDefault(const std::string& name) {
  return Unsupported("a default value for the column or field '" + name + "'",
                     "sync a copy in which the values are written out");
}

Result<IcebergMetadata> ReadMetadataFile(Store& store, const Object& file) {
  IcebergMetadata metadata{file.url};
  LACUNA_ASSIGN(const std::string bytes, store.Read(file));
  LACUNA_TRY(CatchBadMetadata(metadata.url, [&] {
    metadata.json = ParseMetadata(bytes.starts_with("\x1f\x8b") ? Gunzip(bytes) : bytes);
    return Status();
  }));
  return metadata;
}

Result<std::vector<SourceColumn>> IcebergColumns(const Json& metadata) {
  // Files that were added to the table as they were have no ids, and go by these names.
  NamesById names;
  const Json properties = metadata.value("properties", Json::object());
  AddMappedNames(ParseMetadata(properties.value("schema.name-mapping.default", "[]")), names);
  const bool by_own_names = names.empty() && NamesAreSteady(metadata.value("schemas", Json()));
  const Json& schema = CurrentSchema(metadata);
  const auto identify = [&](const Json& json, mend::Field& field) -> Status {
    const int id = json.at("id");
    field.id = id;
    field.is_found_by_id = true;
    field.is_case_exact = !by_own_names && !names[id].empty();
    field.stored_names = by_own_names ? std::vector{field.name} : names[id];
    const Json& columns = schema.at("fields");
    const auto is_this = [&](const Json& column) { return &column == &json; };
    if (json.value(kInitialDefault, Json()).is_null() || std::ranges::any_of(columns, is_this))
      return {};
    return UnsupportedDefault(field.name);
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
                               {"timestamptz", "TIMESTAMPTZ"},
                               {"timestamp_ns", "TIMESTAMP_NS"},
                               {"timestamptz_ns", "TIMESTAMPTZ_NS"},
                               {"variant", "JSON"},
                               {"unknown", "\"NULL\""}},
                              "element",
                              "key",
                              "value",
                              identify};
  return ReadColumns(schema, dialect);
}

Result<IcebergPlace> IcebergPlace::Of(const IcebergMetadata& metadata) {
  IcebergPlace place;
  place.metadata_url_ = metadata.url;
  place.location_ = WithoutFinalSlashes(metadata.json.at("location"));
  const std::string home =
      WithoutFinalSlashes(metadata.json.value("properties", Json::object())
                              .value("write.metadata.path", place.location_ + "/metadata"));
  // Metadata that is kept apart from the table says nothing of where the table is now.
  const std::string folder = metadata.url.substr(0, metadata.url.rfind('/'));
  if (metadata.may_have_moved && (home + "/").starts_with(place.location_ + "/") &&
      folder.ends_with(home.substr(place.location_.size()))) {
    place.root_ = folder.substr(0, folder.size() - (home.size() - place.location_.size()));
    return place;
  }
  LACUNA_ASSIGN(place.root_, FollowUrl(metadata.url, place.location_));
  return place;
}

Result<std::string> IcebergPlace::Url(std::string_view path) const {
  if (path.starts_with(location_) && path.substr(location_.size()).starts_with('/')) {
    return root_ + std::string(path.substr(location_.size()));
  }
  return FollowUrl(metadata_url_, path);
}

}  // namespace lacuna::sync
