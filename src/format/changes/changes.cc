#include "format/changes/changes.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/bytes.h"
#include "format/changes/balance.h"
#include "format/changes/earlier_columns.h"
#include "format/changes/merges.h"
#include "format/changes/value_ranges.h"
#include "format/tree/appended.h"

namespace lacuna::format {
namespace {

constexpr size_t kFootersAtOnce = 256;

ValueRanges RangesOf(const Column& column, const std::vector<FileRows>& side) {
  std::vector<Bounds> bounds;
  bounds.reserve(side.size());
  for (const FileRows& some : side) bounds.push_back(some.file.BoundsOf(column));
  return ValueRanges(std::move(bounds));
}

void SetApart(const ValueRanges& ranges, const Column& column, std::vector<FileRows>& doubtful,
              std::vector<FileRows>& certain) {
  const auto apart = std::ranges::stable_partition(
      doubtful, [&](const FileRows& some) { return ranges.MayShare(some.file.BoundsOf(column)); });
  std::ranges::move(apart, std::back_inserter(certain));
  doubtful.erase(apart.begin(), apart.end());
}

// Moves the files whose bounds show that the other side has none of their rows.
void SetApartByBounds(const VersionChanges& sides, Balance& doubtful, Balance& certain) {
  for (size_t i = 0; i < sides.came.columns.size() && doubtful.HasBothSides(); ++i) {
    const Column& went = sides.went.columns[i];
    const Column& came = sides.came.columns[i];
    if (went.type != came.type) continue;
    SetApart(RangesOf(went, doubtful.went), came, doubtful.came, certain.came);
    SetApart(RangesOf(came, doubtful.came), went, doubtful.went, certain.went);
  }
  if (doubtful.HasBothSides()) return;
  std::ranges::move(doubtful.went, std::back_inserter(certain.went));
  std::ranges::move(doubtful.came, std::back_inserter(certain.came));
  doubtful = {};
}

void DoubtEarlierFiles(std::vector<FileRows>& doubtful, std::vector<FileRows>& certain, bool all) {
  if (doubtful.empty()) return;
  const uint64_t last =
      all ? UINT64_MAX : std::ranges::max_element(doubtful, {}, &FileRows::position)->position;
  const auto earlier = std::ranges::stable_partition(
      certain, [&](const FileRows& some) { return some.position > last; });
  std::ranges::move(earlier, std::back_inserter(doubtful));
  certain.erase(earlier.begin(), earlier.end());
}

// All that a row group's values depend on, but for its chunks. It adds the leaves that have those.
Digest DescribeColumns(const FileEntry& file, const Footer& footer, std::span<const Column> columns,
                       std::vector<uint32_t>& leaves) {
  ByteWriter key;
  for (const Column& column : columns) {
    const PartitionValue* folder = file.PartitionValueOf(column);
    key.String(folder != nullptr && folder->text ? column.type + '=' + *folder->text : "");
    const std::optional<uint32_t> supplier = SupplyingColumn(file, footer, column);
    key.U8(supplier ? 1 : 0);
    if (!supplier) continue;
    const FileColumn& stored = footer.columns()[*supplier];
    key.String(stored.type);
    key.Varint(footer.column_schema_thrift(*supplier).size());
    for (const auto element : footer.column_schema_thrift(*supplier)) key.String(element);
    for (uint32_t i = 0; i < stored.leaf_count; ++i) leaves.push_back(stored.first_leaf + i);
  }
  return Sha256(key.view());
}

void AddRowGroups(size_t place, const FileEntry& file, const Footer& footer,
                  std::span<const Column> columns, std::vector<KeyedRun>& runs) {
  std::vector<uint32_t> leaves;
  const Digest description = DescribeColumns(file, footer, columns, leaves);
  uint64_t first = 0;
  for (uint32_t group = 0; group < footer.row_group_count(); first += footer.rows(group++)) {
    ByteWriter key;
    key.Hash(description);
    for (const uint32_t leaf : leaves) {
      const uint32_t chunk = footer.chunk_index(group, leaf);
      key.Hash(footer.chunk(chunk).sha256);
      key.U8(footer.chunk_encoding(chunk).codec);
    }
    runs.push_back({Sha256(key.view()), place, {first, footer.rows(group)}});
  }
}

Result<std::vector<KeyedRun>> ListRowGroups(const std::vector<FileRows>& side,
                                            std::span<const Column> columns,
                                            TableHistory& history) {
  std::vector<std::string> names;
  for (const Column& column : columns) AddStoredNames(column, names);
  std::vector<KeyedRun> runs;
  for (size_t first = 0; first < side.size(); first += kFootersAtOnce) {
    std::vector<FileEntry> files;
    for (size_t i = first; i < std::min(side.size(), first + kFootersAtOnce); ++i)
      files.push_back(side[i].file);
    LACUNA_ASSIGN(const std::vector<FooterPtr> footers, history.Footers(files, names));
    for (size_t i = 0; i < files.size(); ++i)
      AddRowGroups(first + i, files[i], *footers[i], columns, runs);
  }
  return runs;
}

Result<Balance> AllRowsOf(const Root& earlier, const Root& later, PageSource& pages) {
  LACUNA_ASSIGN(Balance before, CompareTrees(earlier.tree, {}, pages));
  LACUNA_ASSIGN(Balance after, CompareTrees({}, later.tree, pages));
  return Balance{std::move(before.went), std::move(after.came)};
}

}  // namespace

Result<std::vector<FileEntry>> FindAppendedFiles(const Root& earlier, const Root& later,
                                                 PageSource& pages) {
  LACUNA_ASSIGN(AppendedRows appended, FindAppendedRows(earlier, later, pages));
  std::vector<FileRows> side;
  side.reserve(appended.files.size());
  for (FileEntry& file : appended.files) side.push_back(LiveRowsOf(side.size(), std::move(file)));
  if (!side.empty()) side[0].rows = side[0].rows.Without(Marks::OfRuns({{0, appended.old_rows}}));
  return ToEntries(std::move(side));
}

// Each step leaves the difference between the sides as it was, and the next with less to do.
Result<VersionChanges> FindChanges(const Root& earlier, const Root& later, TableHistory& history,
                                   bool in_order) {
  const EarlierColumns matched = MatchColumns(earlier, later);
  VersionChanges changes{{matched.columns}, {later.columns}};
  if (OnlyAppendedSince(later, earlier.number)) {
    LACUNA_ASSIGN(changes.came.certain, FindAppendedFiles(earlier, later, history));
    return changes;
  }
  LACUNA_ASSIGN(Balance doubtful, matched.read_shared_files_alike
                                      ? CompareTrees(earlier.tree, later.tree, history)
                                      : AllRowsOf(earlier, later, history));
  // Only the later version's own files tell where corrected rows stand, and that may be anywhere.
  const bool places_rows = in_order && later.tree.moves && later.tree.moves != earlier.tree.moves;
  if (changes.went.columns == later.columns && !places_rows) {
    LACUNA_TRY((in_order ? UndoMergesInOrder : UndoMerges)(earlier, later, history, doubtful));
  }
  Balance certain;
  SetApartByBounds(changes, doubtful, certain);
  LACUNA_ASSIGN(const auto went, ListRowGroups(doubtful.went, changes.went.columns, history));
  LACUNA_ASSIGN(const auto came, ListRowGroups(doubtful.came, later.columns, history));
  Cancel(went, came, doubtful);
  SetApartByBounds(changes, doubtful, certain);
  if (in_order) DoubtEarlierFiles(doubtful.came, certain.came, places_rows);
  changes.went.certain = ToEntries(std::move(certain.went));
  changes.came.certain = ToEntries(std::move(certain.came));
  changes.went.doubtful = ToEntries(std::move(doubtful.went));
  changes.came.doubtful = ToEntries(std::move(doubtful.came));
  return changes;
}

}  // namespace lacuna::format
