#include "publish/merge/file_spool.h"

#include <utility>

#include "base/temporary.h"
#include "publish/merge/join_files.h"

namespace lacuna::publish {

format::ByteSource PartOf(const File& file, uint64_t start, uint64_t size) {
  return {size, [&file, start](uint64_t offset, std::span<char> buffer) {
            return file.Read(start + offset, buffer);
          }};
}

Result<std::unique_ptr<FileSpool>> FileSpool::Open(const Path& temp_dir) {
  auto spool = std::make_unique<FileSpool>();
  LACUNA_ASSIGN(spool->file_, OpenTemporary(temp_dir));
  return spool;
}

Result<format::SealedFile> FileSpool::Fetch(Table& table, const format::FileEntry& file) {
  LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table.Footers({&file, 1}));
  const uint64_t size = footers.front()->file_size();
  const uint64_t start = size_.fetch_add(size);
  LACUNA_TRY(FetchCopies(table, footers, *file_, start));
  return format::SealedFile{PartOf(*file_, start, size), footers.front()};
}

Result<format::ByteSource> FileSpool::Add(const File& file) {
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(file));
  const uint64_t start = size_.fetch_add(bytes.size);
  LACUNA_TRY(bytes.Stream(bytes.size, [&, at = start](std::string_view piece) mutable {
    return file_->Write(std::exchange(at, at + piece.size()), piece);
  }));
  return PartOf(*file_, start, bytes.size);
}

Result<format::SealedFile> FileSpool::Rewrite(const format::SealedFile& file,
                                              std::span<const format::ExportColumn> columns,
                                              const Rewriter& rewrite, ExportMetadata& metadata,
                                              const Workspace& workspace) {
  LACUNA_ASSIGN(const auto output, OpenTemporary(workspace.temp_dir));
  LACUNA_TRY(rewrite(&file.bytes, columns, *output, ""));
  LACUNA_TRY(metadata.Carry(file.footer.get(), columns, *output));
  LACUNA_ASSIGN(const format::ByteSource bytes, Add(*output));
  LACUNA_ASSIGN(const format::FileFacts facts, workspace.inspect(bytes, 1, {}));
  LACUNA_ASSIGN(format::FooterPtr footer, format::Seal(bytes, facts));
  return format::SealedFile{bytes, std::move(footer)};
}

}  // namespace lacuna::publish
