// How a table's columns change as files are added.
#pragma once

#include <map>
#include <span>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "base/result.h"
#include "format/root.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

// Changes the columns of a draft. Call the methods in the order in which they are declared, each
// for all files before the next.
class SchemaChange {
 public:
  // `root` has the new version's number, and its parent's tree and columns.
  explicit SchemaChange(format::Root& root);

  // The new version lacks this column, even if its new files have it.
  Status Drop(const std::string& name);
  // Starts afresh, for a version that keeps none of the old files.
  void Clear();
  // Adds and widens columns to suit the file's own. Fails with kInvalid (type_mismatch).
  Status Admit(const StagedFile& file);
  // Adds the columns that only folders give. `types` overrides inference, by folded name.
  void AddPartitionColumns(std::span<const StagedFile* const> files,
                           const std::map<std::string, std::string>& types);
  // The file's entry in the new version. Fails if a folder's value does not suit its column.
  Result<format::FileEntry> Describe(const StagedFile& file) const;

 private:
  void Index();
  const format::Column* Find(const std::string& name) const;
  void Add(std::string name, std::string type, bool partition);
  Status AdmitColumn(const format::FileFacts::Column& given, const format::Bounds& values);

  format::Root& root_;
  std::unordered_map<std::string, size_t> places_;  // by folded name
  std::unordered_set<std::string> dropped_;         // folded
  // By place: every timestamp that the column has, to tell whether nanoseconds can hold them.
  std::unordered_map<size_t, format::Bounds> timestamps_;
};

// Fails with kNotFound (no_such_column), suggesting a near name.
Result<format::Column> RequireColumn(std::span<const format::Column> columns,
                                     const std::string& name);

}  // namespace lacuna::publish
