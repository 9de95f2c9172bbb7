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
inline constexpr size_t kFileNameBytesMax = 1024;
// Numbers are stored in SQLite, whose integers are signed.
inline constexpr uint64_t kVersionNumberMax = std::numeric_limits<int64_t>::max();

// A table's name is a lower-case ASCII letter or '_', then those or digits. It is safe in a path,
// a URL and a header. SQL ignores case, so callers pass what users type through FoldCase first.
Status CheckTableName(std::string_view name);

// A file's name is a relative path in UTF-8, with no control character and no empty, "." or ".."
// part.
Status CheckFileName(std::string_view name);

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

// A version as a user may name it: a token, or "ticks@42".
struct VersionName {
  std::string table;
  uint64_t number = 0;
  std::optional<Digest> root;

  // Folds the table's case.
  static Result<VersionName> Parse(std::string_view text);
  std::string ToString() const;
  // Empty if only the number was given.
  std::optional<Token> token() const;
  bool operator==(const VersionName&) const = default;
};

}  // namespace lacuna::format
