#include "publish/input/filter_upload.h"

#include <utility>

#include "format/file_check.h"
#include "format/filter_writer.h"
#include "publish/input/upload.h"

namespace lacuna::publish {

Result<std::optional<format::FilterFile>> UploadFilters(Table& table,
                                                        const format::SealedFile& file,
                                                        size_t threads_max,
                                                        const Workspace& workspace) {
  if (!workspace.make_blooms) return std::nullopt;
  LACUNA_ASSIGN(const auto columns, workspace.make_blooms(file, threads_max));
  if (columns.empty()) return std::nullopt;
  LACUNA_ASSIGN(const net::Membership tier, table.tier().GetMembership());
  if (!tier.switched()) return std::nullopt;
  LACUNA_ASSIGN(format::WrittenFilters written, format::WriteFilterFile(*file.footer, columns));
  LACUNA_TRY(Upload(table, format::ByteSource::Of(written.bytes), *written.footer));
  return std::move(written.described);
}

Result<StoredFile> UploadWithFilters(Table& table, const format::SealedFile& file,
                                     size_t threads_max, const Workspace& workspace) {
  LACUNA_TRY(Upload(table, file.bytes, *file.footer));
  LACUNA_ASSIGN(auto filters, UploadFilters(table, file, threads_max, workspace));
  return StoredFile{file.footer, std::move(filters)};
}

Result<std::string> RemakeFilterFile(const Digest& filters, const File& file, const Digest& id,
                                     const Workspace& workspace) {
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(file));
  LACUNA_ASSIGN(const format::FooterPtr footer, format::ReadFooter(bytes, id));
  LACUNA_ASSIGN(const auto columns, workspace.make_blooms({bytes, footer}, 1));
  if (!columns.empty()) {
    LACUNA_ASSIGN(const format::WrittenFilters written, format::WriteFilterFile(*footer, columns));
    if (written.footer->id() == filters) return written.bytes + written.footer->bytes();
  }
  return Fail(Code::kCorrupt, Reason::kHashMismatch,
              "file {} does not give its filter file {} again", id.Hex(), filters.Hex());
}

}  // namespace lacuna::publish
