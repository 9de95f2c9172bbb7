// A table's columns.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "format/bounds.h"

namespace lacuna::format {

// A file's column supplies this one only if the names match ignoring case and the file's
// `written_at` is at least `added_at`, so dropping a name and adding it again brings nothing back.
struct Column {
  // Keys the bounds in pages, and is never used again for another column. A widening for which
  // HoldBoundsAlike is false takes a new id and keeps `added_at`.
  uint32_t id = 0;
  std::string name;
  // DuckDB's type text, or TIMESTAMPTZ_NS for nanoseconds with a time zone.
  std::string type;
  uint64_t added_at = 0;   // a version number
  bool partition = false;  // comes from `name=value` folders

  bool operator==(const Column&) const = default;
};

bool SameColumnName(std::string_view a, std::string_view b);

// Null if there is none.
const Column* FindColumn(std::span<const Column> columns, std::string_view name);

// Whether a value has the same Value under both types, as with INTEGER and BIGINT.
bool HoldBoundsAlike(std::string_view type_a, std::string_view type_b);

// The bounds of values of type `from` once they are widened to `to`. Ends that can't be carried
// over become unbounded.
Bounds ConvertBounds(Bounds bounds, std::string_view from, std::string_view to);

}  // namespace lacuna::format
