// Takes the rows of removed files out of the files that compaction merged them into.
#pragma once

#include <span>
#include <unordered_map>

#include "publish/change/change.h"
#include "publish/head/table.h"
#include "publish/merge/deletion.h"
#include "publish/rows/parts.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// Not thread-safe. Its arguments must outlive it.
class FileSplitter {
 public:
  FileSplitter(Table& table, const Workspace& workspace, RowRemover& remover)
      : table_(table), workspace_(workspace), remover_(remover) {}

  // A Splitter. Results are kept, since a commit may be drafted many times.
  Result<Remnant> Split(const format::FileEntry& merged, std::span<const Part> parts);
  // Until this is called, the footers are of files that nobody has written.
  void StartWriting() { writing_ = true; }

 private:
  Table& table_;
  const Workspace& workspace_;
  RowRemover& remover_;
  bool writing_ = false;
  std::unordered_map<Digest, StoredFile> splits_;  // by what was planned
};

}  // namespace lacuna::publish
