#include "publish/input/description.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "format/parquet/layout.h"
#include "format/tree/tree.h"
#include "mend/reencode.h"
#include "publish/input/second_reading.h"
#include "publish/rows/parts.h"
#include "publish/rows/sort_order.h"

namespace lacuna::publish {
namespace {

Result<bool> EndsWith(const format::ByteSource& file, const format::Footer& footer) {
  if (file.size != footer.footer_offset() + footer.bytes().size()) return false;
  std::string tail(footer.bytes().size(), '\0');
  LACUNA_TRY(file.read(footer.footer_offset(), tail));
  return tail == footer.bytes();
}

}  // namespace

format::FileEntry DescribeByPlace(const format::Footer& footer, const format::FileFacts& facts) {
  std::vector<format::Column> own;
  for (const format::FileColumn& column : footer.columns()) {
    own.push_back({static_cast<uint32_t>(own.size()), column.name, column.type});
  }
  format::FileEntry entry = format::DescribeFile("", footer, own, 0);
  auto all = entry.bounds.All();
  for (auto& [place, bounds] : all) bounds.value_set = facts.value_sets.at(place);
  entry.bounds = format::BoundsSet(std::move(all));
  return entry;
}

void DescribeInstead(const format::Footer& footer, const format::FileFacts& facts,
                     StagedFile& staged) {
  format::FileEntry entry = DescribeByPlace(footer, facts);
  entry.name = std::move(staged.entry.name);
  entry.partition = std::move(staged.entry.partition);
  staged.source_id = Digest(staged.published_id());
  staged.entry = std::move(entry);
  AddSecondReadings(footer, facts, staged);
}

Status AddEntries(const mend::Entries& entries, const format::FileFacts& facts,
                  format::SealedFile& sealed, StagedFile& staged) {
  // Other writers copy these from an export into files with other rows, or another order.
  mend::Entries all = entries;
  for (const char* key : {kPartsKey, kOrderKey, format::kProvenanceKey}) {
    if (!staged.exported && !FindKeyValue(*sealed.footer, key).empty()) all[key] = "";
  }
  if (all.empty()) return {};
  LACUNA_ASSIGN(std::string footer, mend::WithEntries(*sealed.footer, all));
  LACUNA_ASSIGN(sealed.footer, format::Footer::Parse(std::move(footer)));
  DescribeInstead(*sealed.footer, facts, staged);
  return {};
}

Status NoteIfExported(const format::ByteSource& original, bool is_mended,
                      const format::Footer& footer, StagedFile& staged) {
  LACUNA_ASSIGN(staged.exported, is_mended ? Result<bool>(false) : EndsWith(original, footer));
  if (staged.exported) return {};
  LACUNA_ASSIGN(const std::string tail, format::ReadTail(original));
  LACUNA_ASSIGN(const format::Layout layout, format::ParseLayout(tail));
  // Other writers may copy the entry into files of their own, but the engine copies none.
  staged.exported = layout.created_by.starts_with("DuckDB") &&
                    std::ranges::count(layout.key_values, format::kProvenanceKey,
                                       &format::Footer::KeyValue::key) > 0;
  return {};
}

}  // namespace lacuna::publish
