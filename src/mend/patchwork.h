// A Parquet file that is put together from the chunks of a sealed one, and from new chunks. Only
// the new chunks are written anywhere.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/hash.h"
#include "base/result.h"
#include "format/byte_source.h"
#include "format/footer.h"
#include "format/seal.h"

namespace lacuna::mend {

// One chunk of the new file.
struct Piece {
  format::ByteRange range;  // in the input, or among the new chunks
  Digest sha256;
  uint64_t xxh3 = 0;
  std::string thrift;   // empty if the chunk is kept
  uint64_t offset = 0;  // in the new file

  bool is_new() const { return !thrift.empty(); }
};

// Reading it is thread-safe. What `input` reads must outlive it.
class Patchwork {
 public:
  // The file has those of the input's top-level `columns`, by ascending place, and `pieces` has
  // their chunks in the order of its footer. `new_chunks` may be null if all are kept.
  Patchwork(format::ByteSource input, std::vector<uint32_t> columns,
            std::unique_ptr<File> new_chunks, std::vector<Piece> pieces);

  // `old` is the input's, and `key_values` are encoded. It takes the place of an earlier footer.
  void WriteFooter(const format::Footer& old, std::span<const std::string> key_values);
  Result<format::FooterPtr> Seal(const format::FileFacts& facts) const;

  uint64_t size() const { return end_ + footer_.size(); }
  Status Read(uint64_t offset, std::span<char> buffer) const;

 private:
  Result<size_t> ReadSome(uint64_t offset, std::span<char> buffer) const;
  std::vector<std::string> SchemaOf(const format::Footer& old) const;
  void WriteRowGroup(const format::Footer& old, uint32_t group, std::span<const uint32_t> leaves);

  const format::ByteSource input_;
  const std::vector<uint32_t> columns_;
  const std::unique_ptr<File> new_chunks_;
  std::vector<Piece> pieces_;
  uint64_t end_ = format::kParquetMagic.size();  // of the chunks
  std::string footer_;
};

// The leaves of those top-level columns.
std::vector<uint32_t> LeavesOf(const format::Footer& footer, std::span<const uint32_t> columns);

// The ColumnMetaData of an encoded ColumnChunk.
std::string_view MetadataOf(std::string_view chunk);

}  // namespace lacuna::mend
