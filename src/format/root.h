// The root of one version.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/file_entry.h"
#include "format/schema.h"
#include "format/token.h"

namespace lacuna::format {

inline constexpr uint64_t kRootBytesMax = uint64_t{16} << 20;

// A version's files. The default value is the empty tree.
struct Tree {
  std::optional<Digest> files;  // top page of the files, in append order
  std::optional<Digest> names;  // top page of the name index, which queries never read
  Summary summary;
  uint64_t next_position = 0;   // the place in the order that the next appended file takes
  std::optional<Digest> moves;  // top page of the Moves, if some rows are not in their files' order

  bool operator==(const Tree&) const = default;
};

struct Root {
  std::string table;
  std::string uuid;  // tells a table from an earlier one of the same name
  uint64_t number = 0;
  std::optional<Digest> parent;  // root of version number - 1
  int64_t time_unix_us = 0;
  std::string operation;  // such as "append" or "compact"; for people to read
  std::string commit_id;
  std::string publisher;  // as the publisher names itself
  uint64_t files_added = 0;
  uint64_t files_removed = 0;
  std::vector<Column> columns;
  uint32_t next_column_id = 0;
  Tree tree;

  // A root needs format 2 only if it has one of these, or a column that is renamed or whose type
  // was chosen. It needs format 3 only while some file has marks, and 4 while some row is moved.
  std::vector<std::string> dropped_columns;       // names that new files can't bring back
  std::map<std::string, std::string> properties;  // of the table: the next version keeps them
  std::map<std::string, std::string> remarks;     // on this commit alone, for people to read

  // Fails with kCorrupt.
  static Result<Root> Parse(std::string_view bytes);
  // Also fails unless the bytes are the root that `token` names.
  static Result<Root> Parse(std::string_view bytes, const Token& token);
  // Deterministic. Parse accepts no other encoding, so a parsed root encodes to the same bytes.
  std::string Encode() const;
  // Encodes and hashes the root, so keep the result.
  Token token() const;
  bool operator==(const Root&) const = default;
};

}  // namespace lacuna::format
