// Table formats keep some of their metadata in Parquet.
#pragma once

#include <functional>
#include <initializer_list>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "base/result.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// Gives each row as an object with the wanted paths, such as "add.path", and all below them. Nulls
// are left out of structs, and maps become objects. Throws if the file is malformed.
Status ForEachParquetRow(Store& store, const Object& object,
                         std::initializer_list<std::string_view> paths,
                         const std::function<void(nlohmann::json)>& visit);

}  // namespace lacuna::sync
