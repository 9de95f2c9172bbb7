// The queries that users have told this host to follow. docs/node-formats.md has their format.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::host::follow {

struct Statement {
  uint32_t user = 0;  // Each has names of their own.
  std::string name;
  std::string sql;
  std::string time_zone;
  std::vector<std::string> tables;  // that it reads

  bool operator==(const Statement&) const = default;
};

// No file means none. Fails with kCorrupt if the file is damaged, and with kInvalid if it is in a
// later release's format.
Result<std::vector<Statement>> LoadStatements(FileSystem& file_system, const Path& path);
// Durably, and all or nothing.
Status SaveStatements(FileSystem& file_system, const Path& path,
                      const std::vector<Statement>& statements);

}  // namespace lacuna::host::follow
