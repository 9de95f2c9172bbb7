#include "format/seal.h"

#include <algorithm>

#include "format/parquet/chunk_ranges.h"
#include "format/parquet/layout.h"
#include "format/parquet/range_hasher.h"
#include "format/parquet/seal_record.h"
#include "format/parquet/thrift.h"

namespace lacuna::format {
namespace {

// Bounds that are filed under the wrong column or row group would prune rows away unnoticed.
Status CheckFacts(const FileFacts& facts, const Layout& layout) {
  const bool bounds_fit =
      facts.bounds.empty() || (facts.bounds.size() == layout.row_groups.size() &&
                               std::ranges::all_of(facts.bounds, [&](const auto& row) {
                                 return row.size() == layout.columns.size();
                               }));
  if (facts.columns.size() == layout.columns.size() && bounds_fit) return {};
  return Fail(Code::kInvalid, Reason::kFactsMismatch,
              "the engine found {} columns and {} row groups where the footer has {} and {}; if "
              "the file was being written, publish it again",
              facts.columns.size(), facts.bounds.size(), layout.columns.size(),
              layout.row_groups.size());
}

void RecordFacts(const FileFacts& facts, const Layout& layout, SealRecord& record) {
  record.has_optional_nanoseconds = facts.has_optional_nanoseconds;
  for (size_t column = 0; column < layout.columns.size(); ++column) {
    record.columns.push_back({StoredName(facts.columns[column].name, layout.columns[column].name),
                              facts.columns[column].type});
    std::vector<Bounds>& bounds = record.bounds.emplace_back(layout.row_groups.size());
    for (size_t row_group = 0; row_group < facts.bounds.size(); ++row_group) {
      bounds[row_group] = facts.bounds[row_group][column];
    }
  }
}

}  // namespace

Result<std::vector<uint64_t>> CheckSealable(const ByteSource& file) {
  LACUNA_ASSIGN(const std::string tail, ReadTail(file));
  LACUNA_ASSIGN(const Layout layout, ParseLayout(tail));
  LACUNA_TRY(CheckNesting(layout));
  LACUNA_TRY(ReadStatedChunks(layout, file.size - tail.size()));
  std::vector<uint64_t> rows(layout.row_groups.size());
  std::ranges::transform(layout.row_groups, rows.begin(), &Layout::RowGroup::rows);
  return rows;
}

Result<FooterPtr> Seal(const ByteSource& file, const FileFacts& facts, size_t threads_max) {
  LACUNA_ASSIGN(const std::string tail, ReadTail(file));
  LACUNA_ASSIGN(const Layout layout, ParseLayout(tail));
  const uint64_t footer_offset = file.size - tail.size();
  LACUNA_ASSIGN(const StatedChunks stated, ReadStatedChunks(layout, footer_offset));
  LACUNA_TRY(CheckFacts(facts, layout));
  LACUNA_ASSIGN(const auto ranges, FindTrueRanges(file, footer_offset, layout, stated));

  LACUNA_ASSIGN(RangeHasher::Hashes hashes, HashRanges(file, footer_offset, ranges, threads_max));

  SealRecord record{footer_offset, hashes.gaps_sha256, {}, std::move(hashes.chunks), {}};
  RecordFacts(facts, layout, record);
  // An earlier seal is not trusted: writers copy key-value metadata into files with other bytes.
  return WriteSealedFooter(thrift::Fields(tail), layout.key_values, record);
}

Result<FooterPtr> SealChunks(std::string_view tail, std::vector<Chunk> chunks,
                             const FileFacts& facts) {
  LACUNA_ASSIGN(const Layout layout, ParseLayout(tail));
  LACUNA_TRY(CheckFacts(facts, layout));
  SealRecord record{kParquetMagic.size(), Sha256(kParquetMagic), {}, std::move(chunks), {}};
  for (Chunk& chunk : record.chunks) {
    record.footer_offset += chunk.length;
    if (chunk.length == 0) chunk.offset = kParquetMagic.size();  // as ReadStatedChunks has it
  }
  RecordFacts(facts, layout, record);
  return WriteSealedFooter(thrift::Fields(tail), layout.key_values, record);
}

}  // namespace lacuna::format
