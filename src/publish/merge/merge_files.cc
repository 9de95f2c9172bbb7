#include "publish/merge/merge_files.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/temporary.h"
#include "format/seal.h"
#include "format/tree/tree.h"
#include "format/value_set.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

constexpr uint64_t kTemporaryBytesMax = uint64_t{4} << 30;

// For each input, the row group of the output that each of its own becomes, if any.
using Places = std::vector<std::vector<std::optional<uint32_t>>>;

Places PlacesOf(std::span<const format::FooterPtr> inputs, const format::MergeOptions& options,
                uint32_t& count) {
  Places places(inputs.size());
  for (size_t input = 0; input < inputs.size(); ++input) {
    for (uint32_t i = 0; i < inputs[input]->row_group_count(); ++i) {
      const bool omitted = options.omitted.contains({input, i});
      places[input].push_back(omitted ? std::nullopt : std::optional(count++));
    }
  }
  return places;
}

Status Assemble(Table& table, std::span<const format::FooterPtr> inputs,
                const format::MergeOptions& options, File& out) {
  LACUNA_ASSIGN(const format::FooterPtr merged, format::MergeFooters(inputs, options));
  uint32_t row_groups = 0;
  const Places places = PlacesOf(inputs, options, row_groups);
  LACUNA_TRY(out.Write(0, format::kParquetMagic));
  LACUNA_TRY(out.Write(merged->footer_offset(), merged->bytes()));
  return table.ReadChunks(inputs, [&](size_t input, const format::VerifiedChunk& chunk) -> Status {
    const std::optional<uint32_t> place = places[input][chunk.index() / merged->leaf_count()];
    if (!place) return {};
    const uint32_t index = merged->chunk_index(*place, chunk.index() % merged->leaf_count());
    return out.Write(merged->chunk_range(index).offset, chunk.bytes());
  });
}

// In the deepest folder that has all the inputs, so that a folder never gains rows from outside it.
std::string OutputName(std::span<const FileEntry> inputs, const format::Footer& footer,
                       uint64_t number) {
  ByteWriter identity;
  identity.Varint(number);
  std::string_view common = inputs.front().name;
  for (const FileEntry& input : inputs) {
    identity.String(input.name);
    common = {common.begin(), std::ranges::mismatch(common, input.name).in1};
  }
  return std::format(
      "{}{}{}.parquet", common.substr(0, common.rfind('/') + 1),
      IsResorted(footer) ? SortedNamePrefix(FindKeyValue(footer, kOrderKey)) : "compacted-",
      Sha256(identity.view()).Hex().substr(0, 16));
}

std::string UnitedValueSet(std::span<const FileEntry> inputs, const format::Column& column) {
  std::optional<std::string> all;
  for (const FileEntry& input : inputs) {
    const format::Bounds bounds = input.BoundsOf(column);
    if (bounds.may_have_value)
      all = format::UniteValueSets(all.value_or(bounds.value_set), bounds.value_set);
  }
  return all.value_or("");
}

Error Mismatch(std::string_view what) {
  return Fail(Code::kCorrupt, Reason::kCompactionMismatch,
              "the merged file differs from its inputs in its {}, so nothing was committed; leave "
              "these files out with --where or --prefix",
              what);
}

bool SameRowGroup(const format::Footer& a, uint32_t in_a, const format::Footer& b, uint32_t in_b) {
  for (uint32_t leaf = 0; leaf < a.leaf_count(); ++leaf) {
    if (a.chunk(a.chunk_index(in_a, leaf)).sha256 != b.chunk(b.chunk_index(in_b, leaf)).sha256) {
      return false;
    }
  }
  return a.rows(in_a) == b.rows(in_b);
}

}  // namespace

Status CheckMerged(std::span<const format::FooterPtr> inputs, const format::MergeOptions& options,
                   const format::Footer& output) {
  uint32_t row_groups = 0;
  const Places places = PlacesOf(inputs, options, row_groups);
  if (row_groups != output.row_group_count()) return Mismatch("length");
  std::vector<std::vector<format::Bounds>> decoded(output.columns().size());
  for (uint32_t i = 0; i < decoded.size(); ++i) decoded[i] = output.bounds(i);
  for (size_t input = 0; input < inputs.size(); ++input) {
    const format::Footer& from = *inputs[input];
    if (format::MergeKey(from) != format::MergeKey(output)) return Mismatch("columns");
    for (uint32_t i = 0; i < from.row_group_count(); ++i) {
      const std::optional<uint32_t> place = places[input][i];
      if (place && !SameRowGroup(from, i, output, *place)) return Mismatch("chunks");
    }
    for (uint32_t column = 0; column < decoded.size(); ++column) {
      const std::vector<format::Bounds> expected = from.bounds(column);
      for (uint32_t i = 0; i < expected.size(); ++i) {
        const std::optional<uint32_t> place = places[input][i];
        if (place && decoded[column][*place] != expected[i]) return Mismatch("decoded values");
      }
    }
  }
  return {};
}

// The inputs agree on which columns they supply, so the newest one's `written_at` suits them all.
FileEntry DescribeMerged(std::span<const FileEntry> inputs, const format::Footer& footer,
                         const format::Root& root) {
  const FileEntry& newest = *std::ranges::max_element(inputs, {}, &FileEntry::written_at);
  std::vector<format::TypedPartitionValue> partition;
  for (const format::PartitionValue& value : newest.partition) {
    const auto column = std::ranges::find_if(root.columns, [&](const format::Column& known) {
      return known.IsStoredAs(value.column, newest.written_at);
    });
    partition.push_back(
        {value, column == root.columns.end() ? format::Bounds() : newest.BoundsOf(*column)});
  }
  FileEntry entry = format::DescribeFile(OutputName(inputs, footer, root.number), footer,
                                         root.columns, newest.written_at, partition);
  auto all = entry.bounds.All();
  for (auto& [id, bounds] : all) {
    const format::Column& column = *std::ranges::find(root.columns, id, &format::Column::id);
    if (column.type == "VARCHAR") bounds.value_set = UnitedValueSet(inputs, column);
  }
  entry.bounds = format::BoundsSet(std::move(all));
  return entry;
}

Result<std::vector<FileEntry>> AsPublished(Table& table, const format::Tree& tree,
                                           std::vector<FileEntry> files) {
  std::vector<std::string> names;
  names.reserve(files.size());
  for (const FileEntry& file : files) names.push_back(file.name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, names));
  for (size_t i = 0; i < files.size(); ++i) {
    if (const auto& named = found[i]) files[i].id = named->id;
  }
  return files;
}

size_t FilesAtOnce(size_t count, uint64_t bytes_each, size_t jobs) {
  return std::max<size_t>(std::min({kTemporaryBytesMax / bytes_each, jobs, count}), 1);
}

bool IsResorted(const format::Footer& footer) {
  return IsMixed(footer) && !FindKeyValue(footer, kOrderKey).empty();
}

std::string SortedNamePrefix(std::string_view order) {
  return std::format("sorted-{}-", Sha256(order).Hex().substr(0, 8));
}

Result<EditedFile> MakeMerged(Table& table, std::span<const format::FooterPtr> inputs,
                              const format::MergeOptions& options, size_t threads_max,
                              const Workspace& workspace) {
  EditedFile merged;
  LACUNA_ASSIGN(merged.file, OpenTemporary(workspace.temp_dir));
  LACUNA_TRY(Assemble(table, inputs, options, *merged.file));
  LACUNA_ASSIGN(merged.sealed.bytes, format::ByteSource::Of(*merged.file));
  LACUNA_ASSIGN(merged.facts,
                workspace.inspect(merged.sealed.bytes, threads_max, inputs.front()->columns()));
  LACUNA_ASSIGN(merged.sealed.footer, format::Seal(merged.sealed.bytes, merged.facts));
  LACUNA_TRY(CheckMerged(inputs, options, *merged.sealed.footer));
  return merged;
}

}  // namespace lacuna::publish
