// Works out what queries filter on, from nothing but which row groups they read.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "host/follow/forecast.h"

namespace lacuna::host::follow {

// Which row groups of one file were read.
struct FileReading {
  const format::FileEntry* entry = nullptr;
  std::vector<bool> groups;
};
// The files of one publish.
using Reading = std::vector<FileReading>;

// As much of a footer as queries have read, or null.
using FindFooter = std::function<format::FooterPtr(const Digest& id)>;

// `readings` are of one leaf, newest first. Gives no filters if nearly all was read, or one that
// would have foretold the newest reading from those before it. Otherwise it gives nothing.
std::optional<std::vector<Filter>> LearnFilters(std::span<const format::Column> columns,
                                                std::span<const Reading> readings,
                                                const FindFooter& footers);

}  // namespace lacuna::host::follow
