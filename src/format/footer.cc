#include "format/footer.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/bytes.h"
#include "base/format_tag.h"
#include "base/hash_many.h"
#include "base/spare_buffers.h"
#include "base/text.h"
#include "format/codec.h"
#include "format/parquet/chunk_record.h"
#include "format/parquet/fields.h"
#include "format/parquet/layout.h"
#include "format/parquet/range_hasher.h"
#include "format/parquet/seal_record.h"
#include "format/parquet/thrift.h"
#include "format/parts.h"

namespace lacuna::format {
namespace {

// Columns may share one type text, so a small seal could otherwise ask for a great deal.
constexpr size_t kTypeBytesMax = size_t{64} << 20U;

Error BadSeal(std::string_view cause) {
  return Fail(Code::kCorrupt, Reason::kBadSeal, "the file's seal is damaged: {}", cause);
}

size_t Base64Length(size_t bytes) { return (bytes + 2) / 3 * 4; }

// Some of the bytes that `text` encodes, or none if it is malformed there.
std::string DecodePart(std::string_view text, size_t offset, size_t length) {
  const size_t lead = offset % 3;
  std::string bytes = Base64Decode(text.substr(offset / 3 * 4, Base64Length(lead + length)))
                          .value_or(std::string());
  if (bytes.size() < lead + length) return {};
  bytes.resize(lead + length);
  bytes.erase(0, lead);
  return bytes;
}

template <typename T>
size_t HeapBytes(const std::vector<T>& items) {
  return items.capacity() * sizeof(T);
}

}  // namespace

class FooterParser {
 public:
  static Result<FooterPtr> Parse(std::string bytes, const Digest& id) {
    std::shared_ptr<Footer> footer(new Footer());
    footer->bytes_ = std::move(bytes);
    footer->bytes_.shrink_to_fit();
    footer->id_ = id;
    footer->size_ = footer->bytes_.size();
    Result<Layout> layout = ParseLayout(footer->bytes_);
    if (!layout.ok()) return AsDamage(layout.error());
    LACUNA_TRY(FooterParser(*footer).Fill(*std::move(layout)));
    return footer;
  }

 private:
  explicit FooterParser(Footer& footer) : footer_(footer) {}

  Status Fill(Layout layout) {
    if (!layout.seal) return Fail(Code::kCorrupt, Reason::kNotSealed, "the footer has no seal");
    footer_.rows_ = layout.rows;
    footer_.leaf_count_ = layout.leaf_count;
    footer_.columns_ = std::move(layout.columns);
    footer_.column_elements_ = std::move(layout.column_elements);
    footer_.schema_ = std::move(layout.schema);
    footer_.key_values_ = std::move(layout.key_values);
    footer_.created_by_ = layout.created_by;
    footer_.row_groups_.reserve(layout.row_groups.size());
    for (const auto& [rows, thrift] : layout.row_groups) {
      footer_.row_groups_.push_back({rows, thrift});
    }

    LACUNA_ASSIGN(const std::string head_bytes, SplitSeal(*layout.seal));
    ByteReader head(head_bytes);
    footer_.footer_offset_ = head.Varint();
    footer_.gaps_sha256_ = head.Hash();
    if (footer_.footer_offset_ < kParquetMagic.size() ||
        footer_.footer_offset_ > kFooterOffsetMax) {
      return BadSeal("the footer's offset is impossible");
    }
    LACUNA_TRY(ReadColumns(head));
    LACUNA_TRY(ReadChunks(head, layout.chunks));
    if (!head.done() ||
        footer_.hashes_base64_.size() != Base64Length(layout.chunks.size() * kChunkHashBytes) ||
        footer_.bounds_base64_.size() != Base64Length(footer_.bounds_offsets_.back())) {
      return BadSeal("it does not match the footer's columns and chunks");
    }
    return {};
  }

  // Returns the decoded head.
  Result<std::string> SplitSeal(std::string_view seal) {
    const auto next_part = [&seal] {
      const std::string_view part = seal.substr(0, seal.find(kSealSeparator));
      seal.remove_prefix(std::min(seal.size(), part.size() + 1));
      return part;
    };
    const std::string_view version = next_part();
    footer_.has_optional_nanoseconds_ = version == kOptionalNanosSealVersion;
    if (version != kSealVersion && !footer_.has_optional_nanoseconds_) {
      return UnknownFormat(Code::kCorrupt, "the seal", version, kOptionalNanosSealVersion);
    }
    std::optional<std::string> head = Base64Decode(next_part());
    if (!head) return BadSeal("it is not base64");
    footer_.hashes_base64_ = next_part();
    footer_.bounds_base64_ = seal;
    return *std::move(head);
  }

  Status ReadColumns(ByteReader& head) {
    std::vector<std::string_view> types;
    size_t type_bytes = 0;
    uint64_t bounds_end = 0;
    footer_.bounds_offsets_.push_back(0);
    for (FileColumn& column : footer_.columns_) {
      if (const std::string_view name = head.String(); !name.empty()) column.name = name;
      const uint64_t type = head.Varint();
      if (type == types.size()) types.push_back(head.String());
      if (type >= types.size()) return BadSeal("a column has no type");
      type_bytes += types[type].size();
      bounds_end += ReadVarint32(head);
      if (type_bytes > kTypeBytesMax || bounds_end > kFooterBytesMax) {
        return BadSeal("its columns are too large");
      }
      column.type = types[type];
      footer_.bounds_offsets_.push_back(static_cast<uint32_t>(bounds_end));
    }
    return {};
  }

  Status ReadChunks(ByteReader& head, std::span<const std::string_view> encoded_chunks) {
    std::vector<ByteRange> ranges;
    ranges.reserve(encoded_chunks.size());
    footer_.chunks_.reserve(encoded_chunks.size());
    const Int128 data_end = footer_.footer_offset_;
    Int128 previous_end = 0;
    for (const std::string_view encoded : encoded_chunks) {
      const Int128 offset = previous_end + std::clamp(ReadSigned(head), -data_end, data_end + 1);
      const uint32_t length = ReadVarint32(head);
      previous_end = offset + length;
      if (offset < Int128{kParquetMagic.size()} || previous_end > data_end ||
          length > kChunkBytesMax) {
        return BadSeal("a chunk lies outside the file's data");
      }
      ranges.push_back({static_cast<uint64_t>(offset), length});
      footer_.chunks_.push_back({static_cast<uint64_t>(offset), length,
                                 static_cast<uint32_t>(encoded.data() - footer_.bytes_.data())});
    }
    uint64_t end = 0;
    for (const uint32_t index : InFileOrder(ranges)) {
      if (ranges[index].offset < end) return BadSeal("two chunks overlap");
      end = ranges[index].end();
    }
    return {};
  }

  Footer& footer_;
};

Result<FooterPtr> Footer::Parse(std::string bytes) {
  const Digest id = Sha256(bytes);
  return FooterParser::Parse(std::move(bytes), id);
}

Result<FooterPtr> Footer::Parse(std::string bytes, const Digest& id) {
  if (Sha256(bytes) != id) {
    return Fail(Code::kCorrupt, Reason::kHashMismatch,
                "the footer of file {} does not match its hash", id.Hex());
  }
  return FooterParser::Parse(std::move(bytes), id);
}

size_t Footer::memory_bytes() const {
  size_t total = sizeof(Footer) + bytes_.capacity() + HeapBytes(columns_) +
                 HeapBytes(column_elements_) + HeapBytes(schema_) + HeapBytes(row_groups_) +
                 HeapBytes(chunks_) + HeapBytes(key_values_) + HeapBytes(bounds_offsets_) +
                 HeapBytes(parts_);
  for (const FileColumn& column : columns_) total += column.name.size() + column.type.size();
  return total;
}

std::optional<uint32_t> Footer::FindColumn(std::string_view name) const {
  const auto found = std::ranges::find_if(
      columns_, [&](const FileColumn& column) { return SameColumnName(column.name, name); });
  if (found == columns_.end()) return std::nullopt;
  return static_cast<uint32_t>(found - columns_.begin());
}

std::optional<uint32_t> Footer::ColumnOf(uint32_t index) const {
  if (index >= chunk_count()) return std::nullopt;
  const uint32_t leaf = index % leaf_count_;
  const auto next = std::ranges::upper_bound(columns_, leaf, {}, &FileColumn::first_leaf);
  if (next == columns_.begin() || leaf >= next[-1].first_leaf + next[-1].leaf_count) {
    return std::nullopt;
  }
  return static_cast<uint32_t>(next - columns_.begin() - 1);
}

const Footer& Footer::Whole() const {
  LACUNA_CHECK(whole_);
  return *this;
}

const std::string& Footer::excerpt_bytes() const {
  LACUNA_CHECK(!whole_);
  return bytes_;
}

std::string_view Footer::Record(uint32_t index) const {
  const std::optional<uint32_t> column = ColumnOf(index);
  LACUNA_CHECK(column.has_value());
  const FileColumn& stored = columns_[*column];
  const size_t place =
      (size_t{index / leaf_count_} * stored.leaf_count) + (index % leaf_count_) - stored.first_leaf;
  return parts_[*column].records.substr(place * kChunkRecordBytes);
}

uint64_t Footer::rows(uint32_t row_group) const {
  LACUNA_CHECK(row_group < row_groups_.size());
  return row_groups_[row_group].rows;
}

Footer::Sketch Footer::sketch(uint32_t row_group) const {
  LACUNA_CHECK(row_group < row_groups_.size());
  if (!whole_) {
    ByteReader in(row_groups_[row_group].thrift);
    return {in.U32(), in.U32(), in.U32()};
  }
  const auto chunks = std::span(chunks_).subspan(chunk_index(row_group, 0), leaf_count_);
  uint64_t total = 0;
  for (const ChunkPlace& place : chunks) total += place.length;
  Sketch sketch{};
  uint64_t end = 0;
  for (uint32_t leaf = 0, sample = 0; leaf < leaf_count_; ++leaf) {
    for (end += chunks[leaf].length; sample < 3 && 6 * end > total * (2 * sample + 1); ++sample) {
      sketch[sample] = static_cast<uint32_t>(chunk(chunk_index(row_group, leaf)).sha256.Prefix());
    }
  }
  return sketch;
}

ByteRange Footer::chunk_range(uint32_t index) const {
  if (!whole_) return RangeOfRecord(Record(index));
  LACUNA_CHECK(index < chunks_.size());
  return {chunks_[index].offset, chunks_[index].length};
}

ChunkEncoding Footer::chunk_encoding(uint32_t index) const {
  return whole_ ? EncodingOfThrift(chunk_thrift(index)) : EncodingOfRecord(Record(index));
}

Chunk Footer::chunk(uint32_t index) const {
  if (!whole_) return ChunkOfRecord(Record(index));
  const ByteRange range = chunk_range(index);
  // Malformed text gives hashes of zero, which no bytes match.
  const std::string hashes = DecodePart(hashes_base64_, index * kChunkHashBytes, kChunkHashBytes);
  ByteReader in(hashes);
  return {range.offset, range.length, in.Hash(), in.U64()};
}

std::string Footer::EncodedBounds(uint32_t column) const {
  LACUNA_CHECK(column < columns_.size());
  if (!whole_) return std::string(parts_[column].bounds);
  return DecodePart(bounds_base64_, bounds_offsets_[column],
                    bounds_offsets_[column + 1] - bounds_offsets_[column]);
}

std::vector<Bounds> Footer::bounds(uint32_t column) const {
  const std::string encoded = EncodedBounds(column);
  ByteReader in(encoded);
  std::vector<Bounds> all(row_groups_.size());
  for (Bounds& in_row_group : all) in_row_group = ReadBounds(in);
  // What is in doubt must be kept.
  if (!in.done()) std::ranges::fill(all, Bounds{});
  return all;
}

std::string_view Footer::file_metadata_thrift() const {
  return std::string_view(bytes()).substr(0, bytes_.size() - kFooterEndBytes);
}

std::span<const std::string_view> Footer::column_schema_thrift(uint32_t column) const {
  LACUNA_CHECK(column < columns_.size());
  return std::span(schema_).subspan(column_elements_[column],
                                    column_elements_[column + 1] - column_elements_[column]);
}

std::string_view Footer::row_group_thrift(uint32_t row_group) const {
  LACUNA_CHECK(row_group < row_groups_.size());
  return Whole().row_groups_[row_group].thrift;
}

std::string_view Footer::chunk_thrift(uint32_t index) const {
  LACUNA_CHECK(index < chunks_.size());
  return thrift::Reader(file_metadata_thrift().substr(chunks_[index].thrift_offset))
      .Skip(thrift::Type::kStruct);
}

VerifiedChunk::VerifiedChunk(FooterPtr footer, uint32_t index,
                             std::shared_ptr<const std::string> bytes)
    : footer_(std::move(footer)),
      index_(index),
      chunk_(footer_->chunk(index)),
      bytes_(std::move(bytes)) {}

Result<VerifiedChunk> VerifiedChunk::Verify(FooterPtr footer, uint32_t index, std::string bytes) {
  return Verify(std::move(footer), index, HashedBytes(std::move(bytes)));
}

Result<VerifiedChunk> VerifiedChunk::Verify(FooterPtr footer, uint32_t index, HashedBytes bytes) {
  const Digest sha256 = bytes.sha256();
  VerifiedChunk claimed(std::move(footer), index, ShareBuffer(std::move(bytes).Take()));
  if (claimed.bytes().size() != claimed.chunk_.length || sha256 != claimed.chunk_.sha256) {
    return ChunkMismatch(*claimed.footer_, index);
  }
  return claimed;
}

Result<VerifiedChunk> VerifiedChunk::As(FooterPtr footer, uint32_t index) const {
  VerifiedChunk claimed(std::move(footer), index, bytes_);
  if (claimed.chunk_.length != chunk_.length || claimed.chunk_.sha256 != chunk_.sha256) {
    return ChunkMismatch(*claimed.footer_, index);
  }
  return claimed;
}

std::string_view Footer::parts_list() const {
  if (whole_) return FindKeyValue(*this, kPartsKey);
  LACUNA_CHECK(parts_list_.has_value());
  return *parts_list_;
}

std::string_view ValueOf(const Footer::KeyValue& pair) {
  for (const thrift::Field& field : thrift::Fields(pair.thrift)) {
    if (field.id == key_value::kValue) return thrift::Binary(field);
  }
  return {};
}

std::string_view FindKeyValue(const Footer& footer, std::string_view key) {
  const auto pair = std::ranges::find(footer.key_values(), key, &Footer::KeyValue::key);
  return pair == footer.key_values().end() ? std::string_view() : ValueOf(*pair);
}

Error ChunkMismatch(const Footer& footer, uint32_t index) {
  return Fail(Code::kCorrupt, Reason::kHashMismatch,
              "chunk {} (row group {}) of file {} does not match its hash", index,
              index / footer.leaf_count(), footer.id().Hex());
}

}  // namespace lacuna::format
