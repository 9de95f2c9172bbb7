// Folders in which a table format keeps its data files. Only the format's log says which of their
// rows are current, so they are not plain Parquet.
#pragma once

#include <string>
#include <string_view>
#include <unordered_set>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::publish {

// Fails likewise if an object of this name shows that a folder above it is such a one.
Status RefuseSignOfTableFormat(std::string_view url);

// Not thread-safe.
class TableFormatGuard {
 public:
  // Fails with kInvalid (table_format) if the file, or what it links to, lies at any depth in such
  // a folder. The path is absolute.
  Status Check(const Path& file);

 private:
  Status CheckFoldersAbove(const Path& file);

  std::unordered_set<std::string> plain_folders_;
};

}  // namespace lacuna::publish
