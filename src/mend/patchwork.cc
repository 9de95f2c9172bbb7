#include "mend/patchwork.h"

#include <algorithm>
#include <utility>

#include "format/parquet/fields.h"
#include "format/parquet/relocate.h"
#include "format/parquet/thrift.h"

namespace lacuna::mend {
namespace {

namespace thrift = format::thrift;
namespace metadata = format::column_metadata;
using thrift::Field;

Field FieldOf(std::string_view encoded_struct, int16_t id) {
  const std::vector<Field> fields = thrift::Fields(encoded_struct);
  const auto found = std::ranges::find(fields, id, &Field::id);
  return found == fields.end() ? Field() : *found;
}

}  // namespace

std::string_view MetadataOf(std::string_view chunk) {
  return FieldOf(chunk, format::column_chunk::kMetadata).value;
}

std::vector<uint32_t> LeavesOf(const format::Footer& footer, std::span<const uint32_t> columns) {
  std::vector<uint32_t> leaves;
  for (const uint32_t place : columns) {
    const format::FileColumn& column = footer.columns()[place];
    for (uint32_t i = 0; i < column.leaf_count; ++i) leaves.push_back(column.first_leaf + i);
  }
  return leaves;
}

Patchwork::Patchwork(format::ByteSource input, std::vector<uint32_t> columns,
                     std::unique_ptr<File> new_chunks, std::vector<Piece> pieces)
    : input_(std::move(input)),
      columns_(std::move(columns)),
      new_chunks_(std::move(new_chunks)),
      pieces_(std::move(pieces)) {
  for (Piece& piece : pieces_) piece.offset = std::exchange(end_, end_ + piece.range.length);
}

std::vector<std::string> Patchwork::SchemaOf(const format::Footer& old) const {
  std::vector<std::string> elements(1);
  thrift::Writer root(elements.front());
  for (const Field& field : thrift::Fields(old.schema_thrift().front())) {
    if (field.id == format::schema_element::kNumChildren) {
      root.I32(field.id, static_cast<int32_t>(columns_.size()));
    } else {
      root.Copy(field);
    }
  }
  root.End();
  for (const uint32_t place : columns_) {
    for (const std::string_view element : old.column_schema_thrift(place))
      elements.emplace_back(element);
  }
  return elements;
}

void Patchwork::WriteFooter(const format::Footer& old, std::span<const std::string> key_values) {
  namespace file = format::file_metadata;
  const std::vector<uint32_t> leaves = LeavesOf(old, columns_);
  const bool has_all_leaves = leaves.size() == old.leaf_count();
  footer_.clear();
  thrift::Writer writer(footer_);
  const auto write_list = [&](int16_t id, std::span<const std::string> items) {
    writer.StructList(id, items.size());
    for (const std::string& item : items) footer_ += item;
  };
  for (const Field& field : thrift::Fields(old.file_metadata_thrift())) {
    if (field.id == file::kRowGroups) {
      writer.StructList(field.id, old.row_group_count());
      for (uint32_t group = 0; group < old.row_group_count(); ++group)
        WriteRowGroup(old, group, leaves);
    } else if (field.id == file::kKeyValues) {  // Sealing has given it this field.
      write_list(field.id, key_values);
    } else if (field.id == file::kSchema && !has_all_leaves) {
      write_list(field.id, SchemaOf(old));
    } else if (field.id == file::kColumnOrders && !has_all_leaves) {
      const std::vector<std::string_view> orders = thrift::Structs(field);
      if (orders.size() != old.leaf_count()) continue;
      writer.StructList(field.id, leaves.size());
      for (const uint32_t leaf : leaves) footer_ += orders[leaf];
    } else if (field.id != format::kExtensionField) {
      writer.Copy(field);
    }
  }
  writer.End();
  format::AppendFooterEnd(footer_);
}

Result<format::FooterPtr> Patchwork::Seal(const format::FileFacts& facts) const {
  std::vector<format::Chunk> chunks;
  chunks.reserve(pieces_.size());
  for (const Piece& piece : pieces_)
    chunks.push_back({piece.offset, piece.range.length, piece.sha256, piece.xxh3});
  return format::SealChunks(footer_, std::move(chunks), facts);
}

Status Patchwork::Read(uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    LACUNA_ASSIGN(const size_t count, ReadSome(offset, buffer));
    offset += count;
    buffer = buffer.subspan(count);
  }
  return {};
}

Result<size_t> Patchwork::ReadSome(uint64_t offset, std::span<char> buffer) const {
  if (offset < format::kParquetMagic.size())
    return format::kParquetMagic.copy(buffer.data(), buffer.size(), offset);
  if (offset >= end_) return footer_.copy(buffer.data(), buffer.size(), offset - end_);
  const Piece& piece = *(std::ranges::upper_bound(pieces_, offset, {}, &Piece::offset) - 1);
  const uint64_t within = offset - piece.offset;
  buffer = buffer.first(std::min<uint64_t>(buffer.size(), piece.range.length - within));
  const uint64_t from = piece.range.offset + within;
  LACUNA_TRY(piece.is_new() ? new_chunks_->Read(from, buffer) : input_.read(from, buffer));
  return buffer.size();
}

void Patchwork::WriteRowGroup(const format::Footer& old, uint32_t group,
                              std::span<const uint32_t> leaves) {
  const auto pieces = std::span(pieces_).subspan(group * leaves.size(), leaves.size());
  const bool has_all_leaves = leaves.size() == old.leaf_count();
  std::string chunks;
  int64_t stored_bytes = 0;
  int64_t decoded_bytes = 0;
  for (size_t i = 0; i < leaves.size(); ++i) {
    const uint32_t index = old.chunk_index(group, leaves[i]);
    const Piece& piece = pieces[i];
    const std::string_view chunk = piece.is_new() ? piece.thrift : old.chunk_thrift(index);
    const uint64_t described_at =
        piece.is_new() ? format::kParquetMagic.size() : piece.range.offset;
    format::AppendMovedChunk(chunk, {described_at, piece.range.length}, piece.offset, chunks);
    stored_bytes += static_cast<int64_t>(piece.range.length);
    decoded_bytes += std::clamp<int64_t>(
        thrift::Integer(FieldOf(MetadataOf(chunk), metadata::kTotalUncompressedSize)), 0,
        int64_t{1} << 40);
  }
  thrift::Writer writer(footer_);
  for (const Field& field : thrift::Fields(old.row_group_thrift(group))) {
    if (field.id == format::row_group::kColumns) {
      writer.StructList(field.id, leaves.size());
      footer_ += chunks;
    } else if (field.id == format::row_group::kTotalByteSize) {
      writer.I64(field.id, decoded_bytes);
    } else if (field.id == format::row_group::kTotalCompressedSize) {
      writer.I64(field.id, stored_bytes);
    } else if (field.id == format::row_group::kFileOffset) {
      writer.I64(field.id, static_cast<int64_t>(pieces.front().offset));
    } else if (field.id == format::row_group::kSortingColumns) {
      if (has_all_leaves) writer.Copy(field);  // It names leaves by their places.
    } else if (field.id != format::kExtensionField) {
      writer.Copy(field);
    }
  }
  writer.End();
}

}  // namespace lacuna::mend
