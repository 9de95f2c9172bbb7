#include "publish/change/file_splitter.h"

#include <vector>

#include "base/bytes.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {

Result<format::FooterPtr> FileSplitter::Split(const format::FileEntry& merged,
                                              std::span<const Part> parts) {
  LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table_.Footers({&merged, 1}));
  if (IsMixed(*footers.front())) {
    if (!writing_) return remover_.RemoveParts(footers.front(), parts);
    ByteWriter key;
    key.Hash(merged.id);
    for (const Part& part : parts) key.String(part.name);
    format::FooterPtr& written = splits_[Sha256(key.view())];
    if (!written) {
      LACUNA_ASSIGN(written, remover_.RemoveParts(footers.front(), parts));
    }
    return written;
  }
  LACUNA_ASSIGN(const format::MergeOptions options, LeaveOutParts(*footers.front(), parts));
  if (options.omitted.size() == merged.row_groups) return format::FooterPtr();
  LACUNA_ASSIGN(format::FooterPtr planned, format::MergeFooters(footers, options));
  if (!writing_) return planned;
  format::FooterPtr& written = splits_[planned->id()];
  if (!written) {
    LACUNA_ASSIGN(written, MergeFiles(table_, footers, options, workspace_.jobs, workspace_));
  }
  return written;
}

}  // namespace lacuna::publish
