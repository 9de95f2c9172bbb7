// Copies of files, one after another in a single temporary file.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>

#include "publish/export.h"
#include "publish/merge/export_metadata.h"

namespace lacuna::publish {

// Those bytes of a file, which must outlive the result.
format::ByteSource PartOf(const File& file, uint64_t start, uint64_t size);

// Thread-safe. It must outlive the copies.
class FileSpool {
 public:
  static Result<std::unique_ptr<FileSpool>> Open(const Path& temp_dir);

  Result<format::SealedFile> Fetch(Table& table, const format::FileEntry& file);
  // A copy that has those columns. `metadata` has surveyed the file.
  Result<format::SealedFile> Rewrite(const format::SealedFile& file,
                                     std::span<const format::ExportColumn> columns,
                                     const Rewriter& rewrite, ExportMetadata& metadata,
                                     const Workspace& workspace);

 private:
  Result<format::ByteSource> Add(const File& file);

  std::unique_ptr<File> file_;
  std::atomic<uint64_t> size_ = 0;
};

}  // namespace lacuna::publish
