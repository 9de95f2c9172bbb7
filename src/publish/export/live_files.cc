#include "publish/export/live_files.h"

#include <algorithm>

#include "base/parallel.h"
#include "format/parquet/layout.h"
#include "publish/head/download.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {

Status WriteSealed(const format::SealedFile& sealed, File& out) {
  uint64_t offset = 0;
  LACUNA_TRY(sealed.bytes.Stream(sealed.footer->footer_offset(), [&](std::string_view piece) {
    return out.Write(std::exchange(offset, offset + piece.size()), piece);
  }));
  return out.Write(offset, sealed.footer->bytes());
}

Path LiveFiles::PathOf(size_t file) const { return folder_ / std::format(".{}.erased", file); }

Status LiveFiles::Prepare() {
  uint64_t largest = 1;
  for (const format::FileEntry& file : files_) {
    if (!file.marks.empty()) largest = std::max(largest, file.size);
  }
  RowRemover remover(table_, workspace_);
  const size_t at_once = FilesAtOnce(files_.size(), 2 * largest, workspace_.jobs);
  return ParallelFor(files_.size(), at_once, [&](size_t i) -> Status {
    if (files_[i].marks.empty()) return {};
    const Result<EditedFile> erased = remover.WithoutMarkedRows(files_[i]);
    if (!erased.ok()) return WithContext(files_[i].name, erased.error());
    LACUNA_ASSIGN(const auto out, PosixFileSystem().Open(PathOf(i), OpenMode::kCreate));
    return WriteSealed(erased->sealed, *out);
  });
}

Result<format::FooterPtr> LiveFiles::FooterOf(size_t file) const {
  if (files_[file].marks.empty()) {
    LACUNA_ASSIGN(const auto footers, table_.Footers(files_.subspan(file, 1)));
    return footers.front();
  }
  LACUNA_ASSIGN(const auto erased, PosixFileSystem().Open(PathOf(file), OpenMode::kRead));
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(*erased));
  LACUNA_ASSIGN(std::string tail, format::ReadTail(bytes));
  return format::Footer::Parse(std::move(tail));
}

Status LiveFiles::Copy(size_t file, const format::FooterPtr& footer, File& out) const {
  if (files_[file].marks.empty()) return Download(table_, footer, out);
  LACUNA_ASSIGN(const auto erased, PosixFileSystem().Open(PathOf(file), OpenMode::kRead));
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(*erased));
  return WriteSealed({bytes, footer}, out);
}

Status LiveFiles::Release(size_t file) const {
  return files_[file].marks.empty() ? Status() : PosixFileSystem().Remove(PathOf(file));
}

}  // namespace lacuna::publish
