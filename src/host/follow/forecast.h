// The chunks that a host expects to read of files that it has not seen yet.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/file_entry.h"
#include "format/footer.h"
#include "format/root.h"
#include "host/follow/region.h"

namespace lacuna::host::follow {

// One of the runs of chunks that a column has in every row group. Only nested columns have several.
struct Leaf {
  std::string column;
  uint32_t offset = 0;

  auto operator<=>(const Leaf&) const = default;
};

// Nothing if the file's leaf is not in the excerpt, or supplies no column of the version. See
// format::Column for `written_at`.
std::optional<Leaf> LeafAt(const format::Root& root, uint64_t written_at,
                           const format::Footer& footer, uint32_t place);

bool IsTime(const format::Column& column);
// The column by which rows are recognised after a rewrite: the first of a date or time type, or
// else the first. The version must have a column.
const format::Column& TimeColumn(const format::Root& root);

// The row groups whose bounds in `key` may overlap `values`.
struct Filter {
  format::Column key;
  Region values;
};

// For each leaf that is wanted, the filters that its row groups must all pass.
using Forecast = std::map<Leaf, std::vector<Filter>>;

// Appends the names of the columns that a footer must cover for WantedChunks.
void AddColumnsUsed(const Forecast& forecast, const format::Root& root,
                    std::vector<std::string>& names);
// Whether the file's footer is worth fetching.
bool MayWant(const Forecast& forecast, const format::FileEntry& entry);
// Keeps `chunks` ascending and distinct.
void AddChunks(std::span<const uint32_t> more, std::vector<uint32_t>& chunks);
// Ascending.
std::vector<uint32_t> WantedChunks(const Forecast& forecast, const format::Root& root,
                                   const format::FileEntry& entry, const format::Footer& footer);

}  // namespace lacuna::host::follow
