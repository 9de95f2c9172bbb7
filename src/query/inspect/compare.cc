#include "query/inspect/compare.h"

#include <atomic>
#include <cstring>

#include "base/parallel.h"
#include "query/inspect/clause.h"
#include "query/inspect/reader.h"

namespace lacuna::query {
namespace {

using duckdb::FlatVector;
using duckdb::ListVector;
using duckdb::PhysicalType;
using duckdb::Vector;

bool SameNulls(Vector& a, Vector& b, size_t count) {
  const duckdb::ValidityMask& left = FlatVector::Validity(a);
  const duckdb::ValidityMask& right = FlatVector::Validity(b);
  if (left.AllValid() && right.AllValid()) return true;
  for (size_t row = 0; row < count; ++row) {
    if (left.RowIsValid(row) != right.RowIsValid(row)) return false;
  }
  return true;
}

// SQL's equality would take one NaN for another, and -0 for 0.
bool SameBits(Vector& a, Vector& b, size_t count) {
  const size_t width = duckdb::GetTypeIdSize(a.GetType().InternalType());
  if (std::memcmp(a.GetData(), b.GetData(), count * width) == 0) return true;
  const duckdb::ValidityMask& valid = FlatVector::Validity(a);
  for (size_t row = 0; row < count; ++row) {
    const size_t at = row * width;
    if (valid.RowIsValid(row) && std::memcmp(a.GetData() + at, b.GetData() + at, width) != 0)
      return false;
  }
  return true;
}

bool SameTexts(Vector& a, Vector& b, size_t count) {
  const auto* left = FlatVector::GetData<duckdb::string_t>(a);
  const auto* right = FlatVector::GetData<duckdb::string_t>(b);
  for (size_t row = 0; row < count; ++row) {
    if (!FlatVector::IsNull(a, row) && left[row] != right[row]) return false;
  }
  return true;
}

bool SameVectors(Vector& a, Vector& b, size_t count) {
  if (count == 0) return true;
  a.Flatten(count);
  b.Flatten(count);
  if (!SameNulls(a, b, count)) return false;
  switch (a.GetType().InternalType()) {
    case PhysicalType::VARCHAR:
      return SameTexts(a, b, count);
    case PhysicalType::LIST: {
      const size_t items = ListVector::GetListSize(a);
      return items == ListVector::GetListSize(b) && SameBits(a, b, count) &&
             SameVectors(ListVector::GetEntry(a), ListVector::GetEntry(b), items);
    }
    case PhysicalType::STRUCT: {
      const auto& left = duckdb::StructVector::GetEntries(a);
      const auto& right = duckdb::StructVector::GetEntries(b);
      for (size_t i = 0; i < left.size(); ++i) {
        if (!SameVectors(*left[i], *right[i], count)) return false;
      }
      return true;
    }
    default:
      return SameBits(a, b, count);
  }
}

bool SameArea(const InputParquet& one, const InputParquet& other, const ScanArea& area) {
  InputScan left(one, area);
  InputScan right(other, area, one);
  while (left.Next()) {
    const size_t rows = left.batch().size();
    if (!right.Next() || right.batch().size() != rows) return false;
    for (size_t i = 0; i < left.batch().ColumnCount(); ++i) {
      if (!SameVectors(left.batch().data[i], right.batch().data[i], rows)) return false;
    }
  }
  return !right.Next();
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

Result<bool> CompareFiles(const publish::SealedFile& file, const format::ByteSource& other,
                          const std::vector<bool>& changed, size_t threads_max) {
  std::atomic<bool> same = true;
  LACUNA_TRY(CatchUnreadable([&] {
    const InputParquet left = OpenSealed(file.bytes, file.footer->columns());
    const InputParquet right = OpenSealed(other, file.footer->columns());
    std::vector<ScanArea> areas;
    for (const ScanArea& piece : SplitIntoPieces(left.metadata(), left.column_count()))
      AddChangedAreas(*file.footer, changed, piece, areas);
    return ParallelFor(areas.size(), threads_max, [&](size_t i) {
      return CatchUnreadable([&] {
        if (!SameArea(left, right, areas[i])) same = false;
        return Status();
      });
    });
  }));
  return same.load();
}

}  // namespace lacuna::query
