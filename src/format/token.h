// Names of tables, files and versions.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "base/result.h"

namespace lacuna::format {

inline constexpr size_t kTableNameBytesMax = 128;
inline constexpr size_t kTagBytesMax = 128;
inline constexpr size_t kFileNameBytesMax = 1024;
// Numbers are stored in SQLite, whose integers are signed.
inline constexpr uint64_t kVersionNumberMax = std::numeric_limits<int64_t>::max();

// A table's name is a lower-case ASCII letter or '_', then those or digits. It is safe in a path,
// a URL and a header. SQL ignores case, so callers pass what users type through FoldCase first.
Status CheckTableName(std::string_view name);

// A file's name is a relative path in UTF-8, with no control character and no empty, "." or ".."
// part.
Status CheckFileName(std::string_view name);

// A tag is a lower-case ASCII letter, then those, digits, '_', '.' or '-'. Fold its case first.
Status CheckTagName(std::string_view name);

// Lowers ASCII letters, which is how the engine compares identifiers.
std::string FoldCase(std::string_view name);

// Names one version for good: "ticks@42-<64 hex digits>". Numbers start at 1.
struct Token {
  std::string table;
  uint64_t number = 0;
  Digest root;  // SHA-256 of the encoded Root

  static Result<Token> Parse(std::string_view text);
  std::string ToString() const;
  bool operator==(const Token&) const = default;
};

// A version as a user may name it: a token, "ticks@42", "ticks@eod-0105" or
// "ticks@2027-01-05T17:00:00Z". It has a number, a tag or a time.
struct VersionName {
  std::string table;
  uint64_t number = 0;
  std::optional<Digest> root;
  std::string tag;
  std::optional<int64_t> time_ms;  // Since 1970.

  // Folds the case of the table and the tag.
  static Result<VersionName> Parse(std::string_view text);
  std::string ToString() const;
  // Empty unless a token was given.
  std::optional<Token> token() const;
  bool operator==(const VersionName&) const = default;
};

}  // namespace lacuna::format
