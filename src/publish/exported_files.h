// How a table takes the files of an export, which may have rows that it knows by other bytes.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "publish/contents.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

// Those of `files` that are exports of what `root` now stores, with their ancestors.
Result<std::set<Published>> FindOwnExports(Table& table, const format::Root& root,
                                           std::span<const StagedFile* const> files);

// For one change. What it is given must outlive it. Not thread-safe.
class ExportedFiles {
 public:
  ExportedFiles(Table& table, const format::Root& root, Contents& contents)
      : table_(table), root_(root), contents_(contents) {}

  struct Held {
    std::string name;       // of an ancestor of the file's, whose rows the table may have
    bool is_whole = false;  // The table has just the rows of the file, in that one and others.
  };
  // Nothing if the table has no row of the file, as far as its provenance tells.
  Result<std::optional<Held>> Find(const StagedFile& file, const Place& place);

  struct Removed {
    Twin twin;
    bool is_whole = false;  // The file has no other rows than that one's.
  };
  // An ancestor of the file's that was removed from the table, if there is one.
  Result<std::optional<Removed>> FindRemoved(const StagedFile& file, const Place& place);

  // The table takes the file, and so has the rows of its ancestors.
  Status Link(const StagedFile& file, const Place& place);
  // Call it after the last Link().
  Status Finish();

 private:
  struct Links {
    std::string family;
    std::vector<Published> heirs;
  };

  // With their names and places as this table would have them.
  Result<Provenance> AncestorsOf(const StagedFile& file, const Place& place);
  Result<bool> MayHaveRowsOf(const Twin& twin, const Ancestor& ancestor, const StagedFile& file);
  Result<bool> HasOtherFileNamed(const Ancestor& ancestor, const StagedFile& file);
  Result<bool> HasJustTheRows(const std::vector<Published>& sources, const StagedFile& file);

  Table& table_;
  const format::Root& root_;
  Contents& contents_;
  std::map<Published, Links> links_;  // by ancestor
};

}  // namespace lacuna::publish
