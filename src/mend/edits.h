// What a table format says about a file from outside it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace lacuna::mend {

// A column, or a field of a struct.
struct Field {
  std::string name;
  std::vector<std::string> stored_names;  // any of which finds it in a file
  std::optional<int> id;
  bool is_found_by_id = false;  // in the files that have ids
  bool is_instant = false;      // its timestamps have a zone, whatever a file says
  std::vector<Field> fields;    // of the struct that it is, or that its lists and maps hold
};

struct Edits {
  // If given, the file's columns and fields take these names, and any others are left out.
  std::optional<std::vector<Field>> columns;
  std::vector<uint64_t> deleted_rows;  // places in the file, ascending and distinct
};

}  // namespace lacuna::mend
