// The `column=value` folders that a file came from. Equal bytes from different ones are different
// data.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/file.h"
#include "format/file_entry.h"
#include "format/schema.h"

namespace lacuna::rules {

struct Place {
  struct Folder {
    uint64_t column = 0;  // both are hashes of the spelling
    uint64_t value = 0;
    bool gives_value = false;         // or else it only lay above the file's name
    std::optional<std::string> text;  // the value, which a table's notes do not keep
  };
  std::vector<Folder> folders;

  // `source` is the file's path, if that is known.
  static Place Of(std::span<const format::PartitionValue> values, const Path& source = {});
  static uint64_t HashOf(std::string_view column);
};

// Compares places as a table reads them: all of a column's names are one, and so are `9` and `09`
// in a column of numbers. Not thread-safe.
class PlaceComparer {
 public:
  using Rename = std::pair<std::string, std::string>;

  // Both must outlive it. `renames` are those that are about to be made.
  explicit PlaceComparer(std::span<const format::Column> columns,
                         std::span<const Rename> renames = {})
      : columns_(columns), renames_(renames) {}

  // Whether each value that `narrow` gives is in `wide`.
  bool IsWithin(const Place& narrow, const Place& wide);
  bool Equal(const Place& a, const Place& b) { return IsWithin(a, b) && IsWithin(b, a); }
  // Whether `wide` has a folder for each column of `narrow`.
  bool HasColumnsOf(const Place& wide, const Place& narrow);
  bool Contradicts(const Place& a, const Place& b);
  // Whether one place is the other, or the other less some of its values.
  bool Overlap(const Place& a, const Place& b);
  // If a file of this name lies below `folder`, how its name spells that. Both end in '/'.
  std::optional<std::string> SpellingOf(std::string_view folder, std::string_view name);
  // The ways to write one folder's name, by its column's other names, its value's other texts and
  // the escapes of common writers. They include the given one.
  std::set<std::string> SpellingsOf(const std::string& folder);

 private:
  struct Meaning {
    std::set<uint64_t> names;
    std::set<std::string> spelt;  // those that the table knows
    std::string type;             // empty if the table lacks the column
  };

  const Meaning& MeaningOf(uint64_t name);
  bool SameColumn(const Place::Folder& a, const Place::Folder& b);
  bool SameValue(const Place::Folder& a, const Place::Folder& b);

  std::span<const format::Column> columns_;
  std::span<const Rename> renames_;
  std::map<uint64_t, Meaning> meanings_;
  std::map<std::pair<uint64_t, uint64_t>, std::set<uint64_t>> spellings_;  // by column and value
};

}  // namespace lacuna::rules
