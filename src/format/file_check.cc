#include "format/file_check.h"

#include "format/parquet/layout.h"
#include "format/parquet/range_hasher.h"

namespace lacuna::format {
namespace {

Error Damaged(const Footer& footer, std::string_view cause) {
  return Fail(Code::kCorrupt, Reason::kHashMismatch, "file {} is damaged: {}", footer.id().Hex(),
              cause);
}

Error WrongSize(const Footer& footer, uint64_t size) {
  return Damaged(footer, std::format("it has {} bytes and not {}", size, footer.file_size()));
}

std::vector<ByteRange> ChunkRanges(const Footer& footer) {
  std::vector<ByteRange> ranges(footer.chunk_count());
  for (uint32_t index = 0; index < ranges.size(); ++index)
    ranges[index] = footer.chunk_range(index);
  return ranges;
}

}  // namespace

Result<FooterPtr> ReadFooter(const ByteSource& file, const Digest& id) {
  Result<std::string> tail = ReadTail(file);
  if (!tail.ok()) return AsDamage(tail.error());
  LACUNA_ASSIGN(FooterPtr footer, Footer::Parse(*std::move(tail), id));
  if (footer->file_size() != file.size) return WrongSize(*footer, file.size);
  return footer;
}

Result<FooterPtr> CheckFile(const ByteSource& file, const Digest& id, size_t threads_max) {
  LACUNA_ASSIGN(FooterPtr footer, ReadFooter(file, id));
  LACUNA_ASSIGN(const RangeHasher::Hashes hashes,
                HashRanges(file, footer->footer_offset(), ChunkRanges(*footer), threads_max));
  for (uint32_t index = 0; index < footer->chunk_count(); ++index) {
    if (hashes.chunks.at(index) != footer->chunk(index)) return ChunkMismatch(*footer, index);
  }
  if (hashes.gaps_sha256 != footer->gaps_sha256()) {
    return Damaged(*footer, "the bytes between its chunks do not match their hash");
  }
  return footer;
}

}  // namespace lacuna::format
