// The footer of a sealed file: the one place where footer bytes become checked ranges.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/bounds.h"
#include "format/schema.h"

namespace lacuna {
class HashedBytes;
}

namespace lacuna::format {

inline constexpr std::string_view kParquetMagic = "PAR1";
inline constexpr uint64_t kFooterBytesMax = uint64_t{256} << 20;
inline constexpr uint64_t kFooterOffsetMax = uint64_t{1} << 56U;
inline constexpr uint64_t kChunkBytesMax = (uint64_t{2} << 30) - 1;

// Chunks never overlap, and all lie before the footer. Those of an empty row group may have
// length 0.
struct Chunk {
  uint64_t offset = 0;
  uint64_t length = 0;
  Digest sha256;
  uint64_t xxh3 = 0;  // FastHash

  bool operator==(const Chunk&) const = default;
};

// What a decoder must be told about a chunk, as the writer stated it.
struct ChunkEncoding {
  int64_t values = 0;
  uint32_t uncompressed_bytes = 0;  // at most UINT32_MAX
  uint8_t type = 0;                 // Parquet's physical type
  uint8_t codec = 0;

  bool operator==(const ChunkEncoding&) const = default;
};

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t end() const { return offset + length; }
  bool operator==(const ByteRange&) const = default;
};

// A top-level column of a file. A nested one has several leaves, each with its own chunks.
struct FileColumn {
  std::string name;
  std::string type;  // as in Column
  uint32_t first_leaf = 0;
  uint32_t leaf_count = 0;
};

class Footer;
using FooterPtr = std::shared_ptr<const Footer>;

// Immutable and thread-safe. It keeps the footer's bytes and 16 more a chunk; hashes and bounds
// are decoded when asked for. An index out of range is a bug in the caller, and aborts.
//
// A host's queries have only excerpts (excerpt.h). An excerpt's columns() are some of the file's,
// and it knows only their chunks, which keep their indexes. Asking it for another aborts.
class Footer {
 public:
  // `bytes` is the tail of the file: FileMetaData, its length and "PAR1". Fails with kCorrupt.
  static Result<FooterPtr> Parse(std::string bytes);
  // Also fails unless the bytes hash to `id`.
  static Result<FooterPtr> Parse(std::string bytes, const Digest& id);

  Footer(const Footer&) = delete;
  Footer& operator=(const Footer&) = delete;
  ~Footer() = default;

  // The file's identity: the SHA-256 of bytes().
  const Digest& id() const { return id_; }
  bool whole() const { return whole_; }
  uint64_t footer_offset() const { return footer_offset_; }
  // Of the whole footer.
  uint64_t size() const { return size_; }
  uint64_t file_size() const { return footer_offset_ + size_; }
  size_t memory_bytes() const;

  const std::vector<FileColumn>& columns() const { return columns_; }
  // The place in columns() of a name, ignoring case.
  std::optional<uint32_t> FindColumn(std::string_view name) const;
  // The place in columns() of the column that has this chunk, if there is one.
  std::optional<uint32_t> ColumnOf(uint32_t index) const;
  uint32_t leaf_count() const { return leaf_count_; }

  uint32_t row_group_count() const { return static_cast<uint32_t>(row_groups_.size()); }
  uint64_t rows() const { return rows_; }
  uint64_t rows(uint32_t row_group) const;

  uint32_t chunk_count() const { return row_group_count() * leaf_count_; }
  uint32_t chunk_index(uint32_t row_group, uint32_t leaf) const {
    return (row_group * leaf_count_) + leaf;
  }
  Chunk chunk(uint32_t index) const;
  // Cheaper than chunk(), as it decodes no hash.
  ByteRange chunk_range(uint32_t index) const;
  ChunkEncoding chunk_encoding(uint32_t index) const;

  // The bounds in each row group of columns()[column], in the file's own type.
  std::vector<Bounds> bounds(uint32_t column) const;

  // The encoded SchemaElements that describe columns()[column].
  std::span<const std::string_view> column_schema_thrift(uint32_t column) const;

  // From the hashes of the chunks at a sixth, a half and five sixths of the row group's bytes. Two
  // row groups that have most of their bytes in equal chunks agree in most places.
  using Sketch = std::array<uint32_t, 3>;
  Sketch sketch(uint32_t row_group) const;

  // The value of kPartsKey (parts.h), or empty. An excerpt must cover kPartsListName.
  std::string_view parts_list() const;

  // For an excerpt only.
  const std::string& excerpt_bytes() const;

  // The rest is for a whole footer only.
  const std::string& bytes() const { return Whole().bytes_; }
  // SHA-256 of the bytes before the footer that are in no chunk, in file order.
  const Digest& gaps_sha256() const { return Whole().gaps_sha256_; }
  // As in FileFacts.
  bool has_optional_nanoseconds() const { return Whole().has_optional_nanoseconds_; }

  // Encoded Thrift, as views of bytes(). Offsets and lengths in it are the writer's, which may be
  // wrong: see AppendMovedChunk in relocate.h.
  std::string_view file_metadata_thrift() const;
  // One SchemaElement each, depth first, starting with the schema's root.
  std::span<const std::string_view> schema_thrift() const { return Whole().schema_; }
  std::string_view row_group_thrift(uint32_t row_group) const;
  std::string_view chunk_thrift(uint32_t index) const;

  // The writer's own key-value metadata, without the seal.
  struct KeyValue {
    std::string_view key;
    std::string_view thrift;  // the whole encoded KeyValue
  };
  const std::vector<KeyValue>& key_values() const { return Whole().key_values_; }
  std::string_view created_by() const { return Whole().created_by_; }

 private:
  friend class FooterParser;
  friend class ExcerptCodec;
  struct RowGroup {
    uint64_t rows = 0;
    std::string_view thrift;  // or in an excerpt, the sketch
  };
  struct ChunkPlace {
    uint64_t offset;
    uint32_t length;
    uint32_t thrift_offset;  // in bytes_
  };

  struct Part {
    std::string_view encoded;
    std::string_view bounds;
    std::string_view records;  // by row group, then leaf
  };

  Footer() = default;
  const Footer& Whole() const;
  std::string EncodedBounds(uint32_t column) const;
  std::string_view Record(uint32_t index) const;

  std::string bytes_;
  Digest id_;
  Digest gaps_sha256_;
  uint64_t footer_offset_ = 0;
  uint64_t size_ = 0;
  uint64_t rows_ = 0;
  uint32_t leaf_count_ = 0;
  bool whole_ = true;
  bool has_optional_nanoseconds_ = false;
  std::vector<FileColumn> columns_;
  std::vector<uint32_t> column_elements_;  // where each column starts in schema_, then the end
  std::vector<std::string_view> schema_;
  std::vector<RowGroup> row_groups_;
  std::vector<ChunkPlace> chunks_;
  std::vector<KeyValue> key_values_;
  std::string_view created_by_;
  std::string_view hashes_base64_;
  std::string_view bounds_base64_;
  std::vector<uint32_t> bounds_offsets_;  // where each column's bounds start, then the end
  // In an excerpt.
  std::vector<Part> parts_;  // by column
  std::string_view head_;
  std::string_view names_;  // of all the file's columns
  std::optional<std::string_view> parts_list_;
};

// Of a whole footer. Empty if it has no such key, or that has no value.
std::string_view FindKeyValue(const Footer& footer, std::string_view key);
std::string_view ValueOf(const Footer::KeyValue& pair);

// The kCorrupt error for bytes that are not this chunk.
[[nodiscard]] Error ChunkMismatch(const Footer& footer, uint32_t index);

// Some chunks of one file.
struct FileChunks {
  std::string table;
  FooterPtr footer;
  std::vector<uint32_t> chunks;  // indexes, ascending
};

// Bytes that are known to be a given chunk of a given file. Copies share the bytes.
class VerifiedChunk {
 public:
  // Checks the length and the SHA-256. Fails with kCorrupt.
  static Result<VerifiedChunk> Verify(FooterPtr footer, uint32_t index, std::string bytes);
  static Result<VerifiedChunk> Verify(FooterPtr footer, uint32_t index, HashedBytes bytes);
  // The same bytes as a chunk of another file, without hashing them again. Fails with kCorrupt
  // unless that footer names the same SHA-256.
  Result<VerifiedChunk> As(FooterPtr footer, uint32_t index) const;

  const FooterPtr& footer() const { return footer_; }
  uint32_t index() const { return index_; }
  const Chunk& chunk() const { return chunk_; }
  std::string_view bytes() const { return *bytes_; }
  const std::shared_ptr<const std::string>& shared_bytes() const { return bytes_; }

 private:
  VerifiedChunk(FooterPtr footer, uint32_t index, std::shared_ptr<const std::string> bytes);

  FooterPtr footer_;
  uint32_t index_;
  Chunk chunk_;
  std::shared_ptr<const std::string> bytes_;
};

}  // namespace lacuna::format
