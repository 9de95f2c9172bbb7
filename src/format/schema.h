// A table's columns.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/bounds.h"

namespace lacuna::format {

// A name under which the files written in some run of versions may store a column.
struct StoredColumnName {
  static constexpr uint64_t kOpen = UINT64_MAX;

  std::string name;
  uint64_t since = 0;
  uint64_t until = kOpen;  // the first version in whose files the name means something else

  bool operator==(const StoredColumnName&) const = default;
};

// A file's column supplies this one only if the names match ignoring case and the file's
// `written_at` is at least `added_at`, so dropping a name and adding it again brings nothing back.
struct Column {
  // Keys the bounds in pages, and is never used again for another column. A widening for which
  // HoldBoundsAlike is false takes a new id and keeps `added_at`.
  uint32_t id = 0;
  std::string name;
  // DuckDB's type text, or TIMESTAMPTZ_NS for nanoseconds with a time zone.
  std::string type;
  uint64_t added_at = 0;     // a version number
  bool partition = false;    // comes from `name=value` folders
  bool type_chosen = false;  // by the user, rather than inferred from the folders
  // Empty until the column is renamed. Then it has every name, oldest first, and `name` itself
  // matches nothing.
  std::vector<StoredColumnName> stored_names;

  // Whether a file written in that version gives this column values under that name.
  bool IsStoredAs(std::string_view stored, uint64_t written_at) const;
  bool operator==(const Column&) const = default;
};

// The column of another version that `column` is, whatever its name and type are there, or null.
const Column* FindSameColumn(std::span<const Column> columns, const Column& column);

bool SameColumnName(std::string_view a, std::string_view b);

// Null if there is none.
const Column* FindColumn(std::span<const Column> columns, std::string_view name);

// Whether a value has the same Value under both types, as with INTEGER and BIGINT.
bool HoldBoundsAlike(std::string_view type_a, std::string_view type_b);

// The bounds of values of type `from` once they are widened to `to`. Ends that can't be carried
// over become unbounded.
Bounds ConvertBounds(Bounds bounds, std::string_view from, std::string_view to);

}  // namespace lacuna::format
