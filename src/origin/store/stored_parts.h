// Large footers taken apart by column (format/outline.h), in a file beside each blob, so that a
// proof costs the reading of its own columns. docs/node-formats.md has the layout.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/file.h"
#include "base/mutex.h"
#include "format/outline.h"

namespace lacuna::origin {

// Thread-safe. These files are never synced, and all that is read from them is checked. One that is
// absent or damaged costs only the reading of its footer, so no call reports a failure.
class StoredParts {
 public:
  // `is_stored` says whether the origin has a table's file.
  using FileTest = std::function<bool(const std::string& table, const Digest& id)>;
  StoredParts(FileSystem& file_system, Path folder, FileTest is_stored)
      : file_system_(file_system), folder_(std::move(folder)), is_stored_(std::move(is_stored)) {}

  // A small footer travels whole. A file of one row group is likely to be merged before any query
  // of history reads it.
  static bool Suits(const format::Footer& footer);
  void Keep(const std::string& table, const format::FooterParts& parts);
  // As FooterParts::Prove.
  std::optional<std::string> Prove(const std::string& table, const Digest& id,
                                   format::ColumnNames names) const;
  // Call it once the file has gone, since bounds are some of its values.
  void Remove(const std::string& table, const Digest& id);
  // Removes those whose removal a crash undid. Only the first call for a table does anything.
  void RemoveStrays(const std::string& table);

 private:
  Path PathOf(const std::string& table, const Digest& id) const;

  FileSystem& file_system_;
  const Path folder_;
  const FileTest is_stored_;
  Mutex mutex_;
  std::set<std::string> swept_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
