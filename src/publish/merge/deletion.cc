#include "publish/merge/deletion.h"

#include <algorithm>
#include <atomic>
#include <set>

#include "base/parallel.h"
#include "base/temporary.h"
#include "publish/input/stage.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::FooterPtr;

// Writes those leaves' chunks where the sealed file has them.
Status Fetch(Table& table, const FooterPtr& footer, const std::vector<bool>& leaves, File& out) {
  std::vector<net::FileRange> ranges;
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < footer->chunk_count(); ++index) {
    const format::ByteRange range = footer->chunk_range(index);
    if (range.length == 0 || !leaves[index % footer->leaf_count()]) continue;
    ranges.push_back({footer->id(), range.offset, range.length});
    indexes.push_back(index);
  }
  return table.tier().ReadChunks(table.name(), ranges, [&](size_t i, std::string bytes) -> Status {
    LACUNA_ASSIGN(const auto chunk,
                  format::VerifiedChunk::Verify(footer, indexes[i], std::move(bytes)));
    return out.Write(ranges[i].offset, chunk.bytes());
  });
}

// The row groups that lose all their rows.
std::set<uint32_t> EmptiedGroups(const format::RowMarks& marks) {
  std::set<uint32_t> emptied;
  for (uint32_t group = 0; group < marks.size(); ++group) {
    if (!marks[group].empty() && std::ranges::count(marks[group], false) == 0)
      emptied.insert(group);
  }
  return emptied;
}

format::Clause RowsOfParts(const format::Footer& mixed, std::span<const Part> parts) {
  std::set<uint32_t> numbers;
  for (const Part& part : parts) {
    for (uint32_t i = 0; i < part.row_groups; ++i) numbers.insert(part.first_row_group + i);
  }
  std::string list = "-1";
  for (const uint32_t number : numbers) list += std::format(", {}", number);
  const auto last = static_cast<uint32_t>(mixed.columns().size() - 1);
  return {format::Clause::Kind::kCondition,
          std::format("part IN ({})", list),
          {{"part", "INTEGER", last}}};
}

}  // namespace

Result<RowRemover::Thinned> RowRemover::Thin(const FooterPtr& footer,
                                             const format::Clause& condition, size_t threads_max) {
  LACUNA_ASSIGN(const std::vector<size_t> used, workspace_.evaluator->ColumnsUsed(condition));
  std::vector<bool> leaves(footer->leaf_count());
  for (const size_t place : used) {
    const std::optional<uint32_t> source = condition.columns[place].source;
    if (!source) continue;
    const format::FileColumn& column = footer->columns()[*source];
    std::fill_n(leaves.begin() + column.first_leaf, column.leaf_count, true);
  }
  LACUNA_ASSIGN(const auto copy, OpenTemporary(workspace_.temp_dir));
  LACUNA_TRY(copy->Write(0, format::kParquetMagic));
  LACUNA_TRY(copy->Write(footer->footer_offset(), footer->bytes()));
  LACUNA_TRY(Fetch(table_, footer, leaves, *copy));
  format::SealedFile input{.footer = footer};
  LACUNA_ASSIGN(input.bytes, format::ByteSource::Of(*copy));
  LACUNA_ASSIGN(const format::RowMarks marks,
                workspace_.evaluator->Match(input, condition, threads_max));

  Thinned thinned{.footer = footer};
  for (const auto& group : marks)
    thinned.rows_deleted += static_cast<uint64_t>(std::ranges::count(group, true));
  if (thinned.rows_deleted == 0) return thinned;
  if (thinned.rows_deleted == footer->rows()) return Thinned{thinned.rows_deleted};
  if (!writing_) return thinned;

  leaves.flip();
  LACUNA_TRY(Fetch(table_, footer, leaves, *copy));
  const std::vector<Part> parts = PartsOf(*footer);
  std::vector<Part> kept;
  if (IsMixed(*footer)) {
    LACUNA_ASSIGN(const std::set<int32_t> left, ValuesLeft(input, footer->leaf_count() - 1, marks));
    std::ranges::copy_if(parts, std::back_inserter(kept), [&](const Part& part) {
      const auto next = left.lower_bound(static_cast<int32_t>(part.first_row_group));
      return part.row_groups == 0 ||
             (next != left.end() && std::cmp_less(*next, part.first_row_group + part.row_groups));
    });
  } else {
    kept = PartsWithout(parts, EmptiedGroups(marks));
  }
  for (const Part& part : parts) {
    const auto same = [&](const Part& other) {
      return other.name == part.name && other.id == part.id;
    };
    if (std::ranges::none_of(kept, same)) thinned.emptied_parts.push_back(part.name);
  }
  RowEditor::KeyValues key_values;
  if (!parts.empty())
    key_values[kPartsKey] =
        EncodeParts(kept, IsMixed(*footer) ? PartLayout::kMixed : PartLayout::kRowGroups);
  LACUNA_ASSIGN(const EditedFile edited, editor_.LeaveOut(input, marks, std::move(key_values)));
  LACUNA_TRY(Upload(table_, edited.sealed.bytes, *edited.sealed.footer));
  thinned.footer = edited.sealed.footer;
  return thinned;
}

Result<Deletion> RowRemover::DeleteFrom(const FileEntry& file, const format::Root& root,
                                        const std::string& condition, size_t threads_max) {
  LACUNA_ASSIGN(const std::vector<FooterPtr> footers, table_.Footers({&file, 1}));
  const format::Clause clause{format::Clause::Kind::kCondition, condition,
                              format::ColumnsOfFile(root.columns, file, footers.front().get())};
  LACUNA_ASSIGN(const Thinned thinned, Thin(footers.front(), clause, threads_max));
  Deletion deletion{.rows = thinned.rows_deleted};
  if (!thinned.footer) {
    deletion.emptied = {file.name};
  } else if (thinned.footer != footers.front()) {
    deletion.updated = {DescribeMerged({&file, 1}, *thinned.footer, root)};
    deletion.updated.front().name = file.name;
    // A file that was exported and published again lists parts that this table never merged.
    LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, table_, thinned.emptied_parts));
    for (size_t i = 0; i < found.size(); ++i) {
      const auto& named = found[i];
      if (named && named->absorbed && named->entry.name == file.name) {
        deletion.emptied_parts.push_back(thinned.emptied_parts[i]);
      }
    }
  }
  return deletion;
}

Result<Deletion> RowRemover::DeleteWhere(const format::Root& root, const std::string& condition) {
  if (root.columns != columns_) known_.clear();
  columns_ = root.columns;
  LACUNA_ASSIGN(const format::NodeFilter may_match,
                workspace_.evaluator->FilterFiles(condition, root.columns));
  LACUNA_ASSIGN(const std::vector<FileEntry> files,
                format::ListFiles(root.tree, table_, may_match));
  std::vector<Deletion> each(files.size());
  uint64_t largest = 1;
  uint64_t total_bytes = 0;
  for (const FileEntry& file : files) {
    largest = std::max(largest, file.size);
    total_bytes += file.size;
  }
  const size_t at_once = FilesAtOnce(files.size(), 2 * largest, workspace_.jobs);
  std::atomic<uint64_t> done_bytes = 0;
  LACUNA_TRY(ParallelFor(files.size(), at_once, [&](size_t i) -> Status {
    const auto known = known_.find(files[i].name);
    Result<Deletion> deletion =
        known != known_.end() && known->second.first == files[i]
            ? known->second.second
            : DeleteFrom(files[i], root, condition, workspace_.jobs / at_once);
    if (!deletion.ok()) return WithContext(files[i].name, deletion.error());
    each[i] = *std::move(deletion);
    workspace_.progress(done_bytes += files[i].size, total_bytes);
    return {};
  }));
  Deletion all;
  for (size_t i = 0; i < files.size(); ++i) {
    all.rows += each[i].rows;
    if (each[i].rows > 0) all.matching_files.insert(files[i].name);
    std::ranges::copy(each[i].updated, std::back_inserter(all.updated));
    std::ranges::copy(each[i].emptied, std::back_inserter(all.emptied));
    std::ranges::copy(each[i].emptied_parts, std::back_inserter(all.emptied_parts));
    if (writing_) known_[files[i].name] = {files[i], std::move(each[i])};
  }
  return all;
}

Result<bool> RowRemover::HasRow(const format::Root& root, const FileEntry& file,
                                const std::string& condition) const {
  RowRemover counter(table_, workspace_);
  LACUNA_ASSIGN(const Deletion found, counter.DeleteFrom(file, root, condition, workspace_.jobs));
  return found.rows > 0;
}

Result<uint64_t> RowRemover::CountRows(const FooterPtr& mixed, const Part& part) const {
  RowRemover counter(table_, workspace_);
  LACUNA_ASSIGN(const Thinned found,
                counter.Thin(mixed, RowsOfParts(*mixed, {&part, 1}), workspace_.jobs));
  return found.rows_deleted;
}

Result<FooterPtr> RowRemover::RemoveParts(const FooterPtr& mixed, std::span<const Part> parts) {
  LACUNA_ASSIGN(const std::vector<Part> found, FindParts(*mixed, parts));
  if (!writing_) return mixed;
  LACUNA_ASSIGN(Thinned thinned, Thin(mixed, RowsOfParts(*mixed, found), workspace_.jobs));
  return std::move(thinned.footer);
}

}  // namespace lacuna::publish
