#include "publish/rows/join_rows.h"

#include <parquet/schema.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>

#include "base/parallel.h"
#include "format/parquet/relocate.h"
#include "format/parts.h"
#include "mend/cells.h"
#include "publish/rows/file_builder.h"
#include "publish/rows/leaf_rows.h"

namespace lacuna::publish {
namespace {

// A full row group has one or the other.
constexpr double kRowGroupRows = 1U << 18U;
constexpr double kRowGroupBytes = 32U << 20U;
constexpr double kLargeShare = 0.4;
constexpr uint64_t kSmallRowGroupRows = 16384;

// A row group of an input.
struct Source {
  size_t input = 0;
  uint32_t row_group = 0;
  uint64_t rows = 0;
  double share = 0;  // of a full row group

  bool is_large() const { return share >= kLargeShare; }
};

std::vector<Source> SourcesOf(std::span<const format::SealedFile> inputs) {
  std::vector<Source> sources;
  for (size_t input = 0; input < inputs.size(); ++input) {
    const format::Footer& footer = *inputs[input].footer;
    for (uint32_t group = 0; group < footer.row_group_count(); ++group) {
      const uint64_t rows = footer.rows(group);
      if (rows == 0) continue;
      uint64_t bytes = 0;
      for (uint32_t leaf = 0; leaf < footer.leaf_count(); ++leaf) {
        const uint32_t chunk = footer.chunk_index(group, leaf);
        // A chunk is joined in memory, however well it compresses.
        const format::ChunkEncoding encoding = footer.chunk_encoding(chunk);
        const uint64_t items = std::max<uint64_t>(encoding.values, rows) - rows;
        const uint64_t decoded = encoding.uncompressed_bytes + (items * sizeof(uint64_t));
        bytes += std::max<uint64_t>(footer.chunk_range(chunk).length, decoded / 4);
      }
      sources.push_back({input, group, rows,
                         std::max(static_cast<double>(rows) / kRowGroupRows,
                                  static_cast<double>(bytes) / kRowGroupBytes)});
    }
  }
  return sources;
}

// Each large source stays alone. The small ones between them are shared out evenly.
std::vector<std::span<const Source>> PlanRowGroups(std::span<const Source> sources) {
  std::vector<std::span<const Source>> groups;
  for (; !sources.empty(); sources = sources.subspan(groups.back().size())) {
    const std::span small(sources.begin(), std::ranges::find_if(sources, &Source::is_large));
    double total = 0;
    for (const Source& source : small) total += source.share;
    size_t count = 1;
    for (double taken = sources.front().share;
         count < small.size() && taken < total / std::ceil(total); ++count) {
      taken += small[count].share;
    }
    groups.push_back(sources.first(count));
  }
  return groups;
}

// Gives kPartColumn's chunks, one row group after another.
class PartChunks {
 public:
  explicit PartChunks(std::span<const PartRun> runs) : runs_(runs) {}

  EncodedChunk Next(uint64_t rows) {
    std::vector<LeafRows> values;
    std::vector<format::RowRef> refs;
    while (refs.size() < rows) {
      LACUNA_CHECK(!runs_.empty());
      const PartRun& run = runs_.front();
      const uint64_t count = std::min(run.rows - used_, rows - refs.size());
      refs.insert(refs.end(), count, format::RefTo(values.size(), 0));
      values.push_back(LeafRows::Repeat(leaf_, static_cast<int32_t>(run.value), 1));
      used_ += count;
      if (used_ < run.rows) continue;
      runs_ = runs_.subspan(1);
      used_ = 0;
    }
    return LeafRows::Gather(values, refs).Encode();
  }

 private:
  const parquet::ColumnDescriptor leaf_{
      parquet::schema::Int32(format::kPartColumn, parquet::Repetition::REQUIRED), 0, 0};
  std::span<const PartRun> runs_;
  uint64_t used_ = 0;  // of the first run
};

class Inputs {
 public:
  explicit Inputs(std::span<const format::SealedFile> files) : files_(files) {
    for (const format::SealedFile& file : files) readers_.emplace_back(file.bytes);
  }

  Result<EncodedChunk> Chunk(std::span<const Source> sources, uint32_t leaf) const {
    if (sources.size() == 1) return Copy(sources.front(), leaf);
    std::vector<format::RowRef> refs;
    for (size_t place = 0; place < sources.size(); ++place) {
      for (uint64_t row = 0; row < sources[place].rows; ++row)
        refs.push_back(format::RefTo(place, row));
    }
    return Gather(sources, refs, leaf);
  }

  EncodedChunk Gather(std::span<const Source> sources, std::span<const format::RowRef> refs,
                      uint32_t leaf) const {
    std::vector<LeafRows> groups;
    groups.reserve(sources.size());  // Growing would copy them, away from their texts.
    for (const Source& source : sources) groups.push_back(Read(source, static_cast<int>(leaf)));
    return LeafRows::Gather(groups, refs).Encode();
  }

 private:
  LeafRows Read(const Source& source, int leaf) const {
    const mend::Input& reader = readers_[source.input];
    const auto group = static_cast<int>(source.row_group);
    const uint64_t cells = reader.leaf(leaf).max_repetition_level() == 0
                               ? source.rows
                               : reader.metadata().RowGroup(group)->ColumnChunk(leaf)->num_values();
    return LeafRows::Read(*reader.Column(group, leaf), cells);
  }

  Result<EncodedChunk> Copy(const Source& source, uint32_t leaf) const {
    const format::SealedFile& file = files_[source.input];
    const uint32_t index = file.footer->chunk_index(source.row_group, leaf);
    const format::ByteRange range = file.footer->chunk_range(index);
    EncodedChunk chunk;
    LACUNA_ASSIGN(chunk.bytes, file.bytes.ReadString(range.offset, range.length));
    format::AppendMovedChunk(*file.footer, index, format::kParquetMagic.size(), chunk.thrift);
    return chunk;
  }

  const std::span<const format::SealedFile> files_;
  std::deque<mend::Input> readers_;
};

Status Join(std::span<const format::SealedFile> files, std::span<const PartRun> parts,
            const MoveOptions& options, File& out) {
  const std::vector<Source> sources = SourcesOf(files);
  const std::vector<std::span<const Source>> groups = PlanRowGroups(sources);
  std::vector<uint64_t> rows(groups.size());
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const Source& source : groups[group]) rows[group] += source.rows;
  }
  const format::Footer& model = *files.front().footer;
  const bool is_mixed = format::IsMixed(model);
  const uint32_t leaves = model.leaf_count() - (is_mixed ? 1 : 0);
  FileBuilder builder(model, rows, is_mixed ? "" : format::kPartColumn, out);
  const Inputs inputs(files);
  PartChunks part_chunks(parts);
  for (size_t group = 0; group < groups.size(); ++group) {
    std::vector<EncodedChunk> chunks(leaves + 1);
    LACUNA_TRY(ParallelFor(chunks.size(), options.threads_max, [&](size_t leaf) {
      return mend::Catch([&]() -> Status {
        LACUNA_ASSIGN(chunks[leaf], leaf < leaves
                                        ? inputs.Chunk(groups[group], static_cast<uint32_t>(leaf))
                                        : part_chunks.Next(rows[group]));
        return {};
      });
    }));
    for (size_t leaf = 0; leaf < chunks.size(); ++leaf)
      LACUNA_TRY(builder.Add(group, leaf, chunks[leaf]));
  }
  return builder.Finish(options.key_values);
}

// One row group of WriteRuns.
class Picks {
 public:
  explicit Picks(std::span<const format::SealedFile> files) : all_(SourcesOf(files)) {
    for (const Source& source : all_) {
      const bool goes_on = !ends_.empty() && ends_.back().first == source.input;
      ends_.emplace_back(source.input, (goes_on ? ends_.back().second : 0) + source.rows);
    }
  }

  void Add(size_t input, format::Marks::Run rows) {
    size_t place = std::ranges::upper_bound(ends_, std::pair(input, rows.first)) - ends_.begin();
    for (uint64_t row = rows.first; row < rows.end(); ++place) {
      const auto [used, is_new] = used_.emplace(place, used_.size());
      if (is_new) sources_.push_back(all_[place]);
      const uint64_t end = ends_[place].second;
      for (; row < std::min(end, rows.end()); ++row)
        refs_.push_back(format::RefTo(used->second, row - (end - all_[place].rows)));
    }
  }

  EncodedChunk Chunk(const Inputs& inputs, uint32_t leaf) const {
    return inputs.Gather(sources_, refs_, leaf);
  }

  void Clear() {
    used_.clear();
    sources_.clear();
    refs_.clear();
  }

 private:
  const std::vector<Source> all_;
  std::vector<std::pair<size_t, uint64_t>> ends_;  // of each: its input, and the row after it there
  std::map<size_t, size_t> used_;                  // from a place in all_ to one in sources_
  std::vector<Source> sources_;
  std::vector<format::RowRef> refs_;
};

Status Pick(std::span<const format::SealedFile> files, std::span<const InputRun> runs,
            const MoveOptions& options, File& out) {
  uint64_t total = 0;
  for (const InputRun& run : runs) total += run.rows.count;
  uint64_t largest = kSmallRowGroupRows;
  for (const Source& source : SourcesOf(files.first(1))) largest = std::max(largest, source.rows);
  std::vector<uint64_t> rows((total + largest - 1) / largest);
  for (size_t group = 0; group < rows.size(); ++group) rows[group] = (total + group) / rows.size();

  const format::Footer& model = *files.front().footer;
  FileBuilder builder(model, rows, "", out);
  const Inputs inputs(files);
  Picks picks(files);
  uint64_t used = 0;  // of the first run
  for (size_t group = 0; group < rows.size(); ++group) {
    picks.Clear();
    for (uint64_t lacking = rows[group]; lacking > 0;) {
      const auto [input, run] = runs.front();
      const uint64_t count = std::min(lacking, run.count - used);
      picks.Add(input, {run.first + used, count});
      lacking -= count;
      used = (used + count) % run.count;
      if (used == 0) runs = runs.subspan(1);
    }
    std::vector<EncodedChunk> chunks(model.leaf_count());
    LACUNA_TRY(ParallelFor(chunks.size(), options.threads_max, [&](size_t leaf) {
      return mend::Catch([&] {
        chunks[leaf] = picks.Chunk(inputs, static_cast<uint32_t>(leaf));
        return Status();
      });
    }));
    for (size_t leaf = 0; leaf < chunks.size(); ++leaf)
      LACUNA_TRY(builder.Add(group, leaf, chunks[leaf]));
  }
  return builder.Finish(options.key_values);
}

}  // namespace

bool HasLargeRowGroup(const format::FooterPtr& footer) {
  const format::SealedFile file{.footer = footer};
  return std::ranges::any_of(SourcesOf({&file, 1}), &Source::is_large);
}

Status WriteRuns(std::span<const format::SealedFile> inputs, std::span<const InputRun> runs,
                 const MoveOptions& options, File& out) {
  return mend::Catch([&] { return Pick(inputs, runs, options, out); });
}

Result<std::vector<PartRun>> ReadPartRuns(const format::SealedFile& mixed) {
  std::vector<PartRun> runs;
  LACUNA_TRY(mend::Catch([&] {
    const auto last_leaf = static_cast<int>(mixed.footer->leaf_count() - 1);
    mend::Input(mixed.bytes).ForEachValue(last_leaf, [&](std::string_view bytes) {
      const auto value = mend::Load<uint32_t>(bytes);
      if (runs.empty() || runs.back().value != value) runs.push_back({value});
      ++runs.back().rows;
    });
    return Status();
  }));
  return runs;
}

Status WriteJoined(std::span<const format::SealedFile> inputs, std::span<const PartRun> parts,
                   const MoveOptions& options, File& out) {
  return mend::Catch([&] { return Join(inputs, parts, options, out); });
}

}  // namespace lacuna::publish
