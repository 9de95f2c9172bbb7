#include "publish/change/file_splitter.h"

#include <vector>

#include "base/bytes.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {
namespace {

format::Marks OmittedRows(const format::Footer& footer, const format::MergeOptions& options) {
  std::vector<format::Marks::Run> runs;
  uint64_t first = 0;
  for (uint32_t group = 0; group < footer.row_group_count(); first += footer.rows(group++)) {
    if (options.omitted.contains({0, group})) runs.push_back({first, footer.rows(group)});
  }
  return format::Marks::OfRuns(std::move(runs));
}

}  // namespace

Result<Remnant> FileSplitter::Split(const format::FileEntry& merged, std::span<const Part> parts) {
  LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table_.Footers({&merged, 1}));
  if (IsMixed(*footers.front())) {
    ByteWriter key;
    key.Hash(merged.state());
    key.U8(writing_ ? 1 : 0);
    for (const Part& part : parts) key.String(part.name);
    StoredFile& written = splits_[Sha256(key.view())];
    if (!written.footer) {
      LACUNA_ASSIGN(written, remover_.RemoveParts(merged, parts));
    }
    return Remnant{written};
  }
  LACUNA_ASSIGN(const format::MergeOptions options, LeaveOutParts(*footers.front(), parts));
  if (options.omitted.size() == merged.row_groups) return Remnant();
  const format::Marks marks = merged.marks.AfterErasing(OmittedRows(*footers.front(), options));
  LACUNA_ASSIGN(const format::FooterPtr planned, format::MergeFooters(footers, options));
  if (!writing_) return Remnant{{planned}, marks};
  StoredFile& written = splits_[planned->id()];
  if (!written.footer) {
    LACUNA_ASSIGN(const EditedFile made,
                  MakeMerged(table_, footers, options, workspace_.jobs, workspace_));
    LACUNA_ASSIGN(written, UploadWithFilters(table_, made.sealed, workspace_.jobs, workspace_));
  }
  return Remnant{written, marks};
}

}  // namespace lacuna::publish
