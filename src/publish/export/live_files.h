// The files of an export as they would be stored if their marked rows had been erased.
#pragma once

#include <cstddef>
#include <span>
#include <utility>

#include "base/file.h"
#include "base/result.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {

// Writes the sealed file into an empty one.
Status WriteSealed(const format::SealedFile& sealed, File& out);

// Several threads may use it, each for other files.
class LiveFiles {
 public:
  // A file that has marks is written once, and waits under a hidden name in `folder`.
  LiveFiles(Table& table, std::span<const format::FileEntry> files, Path folder,
            const Workspace& workspace)
      : table_(table), files_(files), folder_(std::move(folder)), workspace_(workspace) {}

  // Before the calls below.
  Status Prepare();
  Result<format::FooterPtr> FooterOf(size_t file) const;
  Status Copy(size_t file, const format::FooterPtr& footer, File& out) const;
  // After the last of those for that file.
  Status Release(size_t file) const;

 private:
  Path PathOf(size_t file) const;

  Table& table_;
  const std::span<const format::FileEntry> files_;
  const Path folder_;
  const Workspace& workspace_;
};

}  // namespace lacuna::publish
