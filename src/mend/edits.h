// What a table format says about a file from outside it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace lacuna::mend {

// A column, or a field of a struct.
struct Field {
  std::string name;
  std::vector<std::string> stored_names;  // any of which finds it in a file
  std::optional<int> id;
  bool is_found_by_id = false;  // in the files that have ids
  bool is_case_exact = false;   // in its stored names
  // In SQL, of the plain value that it is, or of those that its lists and maps hold, in order.
  std::vector<std::string> leaf_types;
  std::vector<Field> fields;  // of the struct that it is, or that its lists and maps hold
  // If it is among another's fields: of which of that one's structs, counted in order from 0.
  int in_struct = 0;
};

// The field that a file stores under that name and id, or null. The id is negative if it has none.
const Field* FindField(std::span<const Field> fields, const std::string& name, int id);

struct Edits {
  // If given, the file's columns and fields take these names and types, and any others are left
  // out. A type that the table can widen as it reads stays as it is.
  std::optional<std::vector<Field>> columns;
  std::vector<uint64_t> deleted_rows;  // places in the file, ascending and distinct
};

}  // namespace lacuna::mend
