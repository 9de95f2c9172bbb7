// The files of an export as they would be stored if their marked rows had been erased, and
// corrected rows lay in their places.
#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "publish/merge/deletion.h"
#include "publish/moved/weaver.h"

namespace lacuna::publish {

// Writes the sealed file into an empty one.
Status WriteSealed(const format::SealedFile& sealed, File& out);

// Several threads may use it, each for other files.
class LiveFiles {
 public:
  // A file that differs from the stored one is written once, and waits under a hidden name in
  // `folder`.
  LiveFiles(Table& table, std::span<const format::FileEntry> files, Path folder,
            const Workspace& workspace)
      : table_(table),
        files_(files.begin(), files.end()),
        folder_(std::move(folder)),
        workspace_(workspace) {}

  // Before the calls below. With `keeps_folders`, no row moves to a file with other folder values.
  Status Prepare(const format::Root& root, bool keeps_folders, const Rewriter& rewrite);
  // Those that it was given, and one in place of each file whose rows were all corrected.
  std::span<const format::FileEntry> files() const { return files_; }
  // It says what the columns mean.
  const format::FileEntry& EntryOf(size_t file) const;
  Result<format::FooterPtr> FooterOf(size_t file) const;
  Status Copy(size_t file, const format::FooterPtr& footer, File& out) const;
  // After the last of those for that file.
  Status Release(size_t file) const;

 private:
  struct Rewoven {
    size_t model = 0;  // among the version's files
    std::vector<Slice> slices;
    format::FileEntry like;
  };

  void ShareOutSlices(const format::Root& root, bool keeps_folders);
  bool IsAsStored(size_t file) const {
    return files_[file].marks.empty() && !rewoven_.contains(file);
  }
  Path PathOf(size_t file) const;

  Table& table_;
  std::vector<format::FileEntry> files_;
  const Path folder_;
  const Workspace& workspace_;
  ListedRows listed_;
  std::map<size_t, Rewoven> rewoven_;
};

}  // namespace lacuna::publish
