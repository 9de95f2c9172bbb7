// Where corrected rows stand once the rows around them have been replaced.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "publish/change/woven_rewrites.h"

namespace lacuna::publish {

// Finds the neighbours of the hosted rows in `coming`, by the upsert's keys. It gives nothing for
// a file whose rows come in another order, or not at all. `first_index` is by the files' names.
Result<std::vector<format::NewAnchor>> FindNewAnchors(
    Table& table, const Parting& parting, std::span<const format::FileEntry* const> coming,
    const std::map<std::string, uint64_t>& first_index, const Workspace& workspace);

}  // namespace lacuna::publish
