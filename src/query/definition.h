// Views and macros, as the text of their statements. docs/definitions.md is the manual.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lacuna::query {

// For all the files of one user, and for all those of the team.
inline constexpr size_t kDefinitionBytesMax = size_t{4} << 20;

struct Definition {
  enum class Kind : uint8_t { kView, kMacro };

  Kind kind = Kind::kView;
  std::string name;  // in lower case
  std::string text;  // from CREATE on, without the semicolon
  std::string file;
  uint64_t line = 0;
  std::string problem;  // If there is one, it is the error of each query that uses this.

  // "FILE, line N", for a byte of the text.
  std::string Where(size_t offset = 0) const;
  bool operator==(const Definition&) const = default;
};

struct DefinitionFile {
  std::vector<Definition> definitions;
  std::vector<std::string> problems;  // of text that is in no definition, each with its line
};

// `text` is as DecodeTextFile gives it. This parses nothing, so that no text can crash it.
DefinitionFile SplitDefinitions(const std::string& file, std::string_view text);

// Whether it has SHOW TABLES in any of its forms. This parses nothing either.
bool ShowsTables(std::string_view sql);

// What one query may use, and what it has used so far. No two have the same kind and name.
struct Definitions {
  std::span<const Definition> offered;
  std::set<size_t> used;
};

// An expression's location says which text it comes from. Those from here on are in definitions.
inline constexpr uint64_t kDefinitionLocations = uint64_t{1} << 40;

// A location without its top bits, in which the engine notes the call of a macro that it is from.
constexpr uint64_t PlaceOf(uint64_t location) { return location % (uint64_t{1} << 43); }

}  // namespace lacuna::query
