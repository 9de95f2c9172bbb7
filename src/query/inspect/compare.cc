#include "query/inspect/compare.h"

#include <algorithm>
#include <atomic>
#include <string>

#include "base/parallel.h"
#include "query/inspect/clause.h"
#include "query/inspect/reader.h"
#include "query/inspect/value_digest.h"

namespace lacuna::query {
namespace {

// By row group and column, counted from an area's first.
using Digests = std::vector<std::vector<std::string>>;

Digests Read(const InputParquet& file, const ScanArea& area, const InputParquet& like) {
  Digests digests(area.end_row_group - area.first_row_group,
                  std::vector<std::string>(area.end_column - area.first_column));
  for (InputScan scan(file, area, like); scan.Next();) {
    std::vector<std::string>& row = digests[scan.row_group() - area.first_row_group];
    for (size_t i = 0; i < row.size(); ++i)
      AddToDigest(scan.batch().data[i], scan.batch().size(), row[i]);
  }
  return digests;
}

// As sealing found them, if it took them all.
Digests Expected(const InputParquet& file, const format::FileFacts& facts, const ScanArea& area) {
  Digests digests;
  for (size_t group = area.first_row_group; group < area.end_row_group; ++group) {
    const auto known =
        std::span(facts.digests.at(group)).first(area.end_column).subspan(area.first_column);
    if (std::ranges::any_of(known, &std::string::empty)) return Read(file, area, file);
    digests.emplace_back(known.begin(), known.end());
  }
  return digests;
}

// The runs of a piece's columns that have a changed chunk in it.
void AddChangedAreas(const format::Footer& footer, const std::vector<bool>& changed,
                     const ScanArea& piece, std::vector<ScanArea>& areas) {
  bool in_run = false;
  for (size_t place = piece.first_column; place < piece.end_column; ++place) {
    const format::FileColumn& column = footer.columns()[place];
    bool differs = false;
    for (size_t group = piece.first_row_group; group < piece.end_row_group; ++group) {
      const uint32_t first = footer.chunk_index(static_cast<uint32_t>(group), column.first_leaf);
      for (uint32_t leaf = 0; leaf < column.leaf_count; ++leaf) differs |= changed[first + leaf];
    }
    if (differs && !in_run) areas.push_back({piece.first_row_group, piece.end_row_group, place});
    if (differs) areas.back().end_column = place + 1;
    in_run = differs;
  }
}

}  // namespace

Result<bool> CompareFiles(const format::SealedFile& file, const format::FileFacts& facts,
                          const format::ByteSource& other, const std::vector<bool>& changed,
                          size_t threads_max) {
  std::atomic<bool> same = true;
  LACUNA_TRY(CatchUnreadable([&] {
    const InputParquet left = OpenSealed(file.bytes, file.footer->columns());
    const InputParquet right = OpenSealed(other, file.footer->columns());
    std::vector<ScanArea> areas;
    for (const ScanArea& piece : SplitIntoPieces(left.metadata(), left.column_count()))
      AddChangedAreas(*file.footer, changed, piece, areas);
    return ParallelFor(areas.size(), threads_max, [&](size_t i) {
      return CatchUnreadable([&] {
        if (Read(right, areas[i], left) != Expected(left, facts, areas[i])) same = false;
        return Status();
      });
    });
  }));
  return same.load();
}

}  // namespace lacuna::query
