// pandas' entry in a footer. It is JSON with the frame's index, attributes and types.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace arrow {
class Field;
}

namespace lacuna::mend {

// An entry that is not of pandas' form is left as it is by all of these.

// Without what differs between frames that mean the same.
std::string ComparablePandasEntry(std::string_view entry);

// With no column's categories marked as ordered.
std::string PandasEntryWithoutOrder(std::string_view entry);

// Without an index that is a range with a name, which readers take for a column if its length fits.
std::string PandasEntryWithoutNamedRange(std::string_view entry);

// By column. fastparquet records them nowhere else.
std::map<std::string, std::string> PandasZones(std::string_view entry);

struct NewColumn {
  const arrow::Field* field = nullptr;
  bool has_same_values = false;  // and the same type
};

// The entry for a file that was written again. `find` gives what became of a column, if anything.
std::string RewritePandasEntry(
    std::string_view entry,
    const std::function<std::optional<NewColumn>(const std::string& name)>& find);

}  // namespace lacuna::mend
