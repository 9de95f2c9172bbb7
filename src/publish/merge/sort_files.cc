#include "publish/merge/sort_files.h"

#include <algorithm>

#include "publish/merge/compaction_plan.h"
#include "publish/merge/join_files.h"
#include "publish/merge/merge_files.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

// Numbers each row group by the first row group of the innermost part that has it, so that a
// part's rows share one number, which its range and those of the parts around it contain.
AddedColumn NumberParts(const format::Footer& merged, std::vector<Part>& parts) {
  AddedColumn column{kPartColumn, std::vector<int32_t>(merged.row_group_count())};
  for (Part& part : parts) {
    uint64_t rows = 0;
    for (uint32_t i = part.first_row_group; i < part.first_row_group + part.row_groups; ++i) {
      column.values[i] = static_cast<int32_t>(part.first_row_group);
      rows += merged.rows(i);
    }
    if (rows == 0) part.row_groups = 0;
  }
  return column;
}

RowOrder AsRowOrder(const RowNumbers& numbers, const format::Footer& merged) {
  std::vector<uint64_t> starts = {0};
  for (uint32_t group = 0; group < merged.row_group_count(); ++group)
    starts.push_back(starts.back() + merged.rows(group));
  return [&numbers, starts](const auto& sink) {
    return numbers([&](std::span<const uint64_t> rows) {
      std::vector<format::RowRef> refs;
      for (const uint64_t row : rows) {
        const size_t group = std::ranges::upper_bound(starts, row) - starts.begin() - 1;
        refs.push_back(format::RefTo(group, row - starts[group]));
      }
      return sink(refs);
    });
  };
}

}  // namespace

bool IsNamedAsSorted(const format::FileEntry& file, const SortOrder& order) {
  return Path(file.name).filename().native().starts_with(SortedNamePrefix(order.Text()));
}

bool IsSorted(const format::Footer& footer, const SortOrder& order) {
  return FindKeyValue(footer, kOrderKey) == order.Text() &&
         (IsMixed(footer) || PartsOf(footer).empty());
}

Result<EditedFile> SortFiles(Table& table, const format::Root& root,
                             std::span<const format::FileEntry> files,
                             std::span<const format::FooterPtr> footers, const SortOrder& order,
                             RowEditor& editor, size_t threads_max, const Workspace& workspace,
                             const Rewriter& rewrite, const RowNumbers& known) {
  const format::Footer& first = *footers.front();
  const bool mixed = IsMixed(first);
  if (!mixed && first.FindColumn(kPartColumn)) {
    return Fail(Code::kInvalid, Reason::kReservedColumn, "a re-sort needs the name '{}' for itself",
                kPartColumn);
  }
  std::set<Digest> kinds;
  for (size_t i = 0; i < files.size(); ++i)
    kinds.insert(CompatibilityKey(files[i], *footers[i], root.columns));
  // The parts of mixed files must be numbered afresh.
  const bool joins = kinds.size() > 1 || (mixed && files.size() > 1);
  const format::MergeOptions options =
      mixed || joins ? format::MergeOptions() : JoinParts(files, footers);
  LACUNA_ASSIGN(const EditedFile merged,
                joins ? JoinFiles(table, root, files, footers, rewrite, workspace)
                      : MakeMerged(table, footers, options, threads_max, workspace));
  std::vector<Part> parts = PartsOf(*merged.sealed.footer);
  AddedColumn added;
  if (mixed && !joins) {
    uint32_t end = 0;
    for (const Part& part : parts) end = std::max(end, part.first_row_group + part.row_groups);
    parts.insert(parts.begin(), {files.front().name, files.front().id, 0, end});
  } else if (!joins) {
    added = NumberParts(*merged.sealed.footer, parts);
  }
  const auto newest = std::ranges::max_element(files, {}, &format::FileEntry::written_at);
  return editor.Sort(merged.sealed, order,
                     format::ColumnsOfFile(root.columns, *newest, merged.sealed.footer.get()),
                     {{kPartsKey, EncodeParts(parts, PartLayout::kMixed)}}, added,
                     known ? AsRowOrder(known, *merged.sealed.footer) : RowOrder());
}

}  // namespace lacuna::publish
