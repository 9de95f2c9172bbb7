// Delta and Iceberg write their schemas as JSON of nearly the same shape.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "sync/snapshot.h"

namespace lacuna::sync {

struct SchemaDialect {
  std::map<std::string, std::string> types;  // in SQL, by the format's name
  // The keys under which a list and a map have their parts' types.
  std::string element;
  std::string key;
  std::string value;
  // Sets a field's id and stored names from its JSON, or refuses it.
  std::function<Status(const nlohmann::json&, mend::Field&)> identify;
};

// `schema` is a struct. Fails with kInvalid (unsupported_source), or throws if it is malformed.
Result<std::vector<SourceColumn>> ReadColumns(const nlohmann::json& schema,
                                              const SchemaDialect& dialect);

}  // namespace lacuna::sync
