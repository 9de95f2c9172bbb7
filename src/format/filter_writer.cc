#include "format/filter_writer.h"

#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "format/bloom.h"
#include "format/parquet/fields.h"
#include "format/parquet/layout.h"
#include "format/parquet/relocate.h"
#include "format/parquet/thrift.h"
#include "format/seal.h"

namespace lacuna::format {
namespace {

// Of parquet.thrift's enums.
constexpr int32_t kByteArray = 6;
constexpr int32_t kRequired = 0;
constexpr int32_t kDataPage = 0;
constexpr int32_t kUncompressed = 0;
constexpr int32_t kPlain = 0;
constexpr int32_t kRle = 3;
// Fields of a DataPageHeader.
constexpr int16_t kDefinitionEncoding = 3;
constexpr int16_t kRepetitionEncoding = 4;
// In Thrift's compact protocol.
constexpr std::string_view kListOfPlain("\x15\x00", 2);
constexpr uint8_t kListOfOneText = 0x18;

std::string PageOf(std::string_view value) {
  ByteWriter body;
  body.U32(static_cast<uint32_t>(value.size()));
  body.Raw(value);
  std::string page;
  thrift::Writer header(page);
  header.I32(page_header::kType, kDataPage);
  header.I32(page_header::kUncompressedSize, static_cast<int32_t>(body.size()));
  header.I32(page_header::kCompressedSize, static_cast<int32_t>(body.size()));
  thrift::Writer data = header.Struct(page_header::kDataPage);
  data.I32(page_header::kNumValues, 1);
  data.I32(page_header::kEncoding, kPlain);
  data.I32(kDefinitionEncoding, kRle);
  data.I32(kRepetitionEncoding, kRle);
  data.End();
  header.End();
  return page.append(body.view());
}

void DescribeChunk(std::string_view column, const ByteRange& range, std::string& out) {
  ByteWriter path;
  path.U8(kListOfOneText);
  path.String(column);
  thrift::Writer chunk(out);
  chunk.I64(column_chunk::kFileOffset, 0);
  thrift::Writer metadata = chunk.Struct(column_chunk::kMetadata);
  metadata.I32(column_metadata::kType, kByteArray);
  metadata.Copy({column_metadata::kEncodings, thrift::Type::kList, kListOfPlain});
  metadata.Copy({column_metadata::kPathInSchema, thrift::Type::kList, path.view()});
  metadata.I32(column_metadata::kCodec, kUncompressed);
  metadata.I64(column_metadata::kNumValues, 1);
  metadata.I64(column_metadata::kTotalUncompressedSize, static_cast<int64_t>(range.length));
  metadata.I64(column_metadata::kTotalCompressedSize, static_cast<int64_t>(range.length));
  metadata.I64(column_metadata::kDataPageOffset, static_cast<int64_t>(range.offset));
  metadata.End();
  chunk.End();
}

std::string TailOf(std::span<const FileFacts::Column> columns, std::span<const Chunk> chunks) {
  const size_t pieces = chunks.size() / columns.size();
  std::string out;
  thrift::Writer file(out);
  file.I32(file_metadata::kVersion, 1);
  file.StructList(file_metadata::kSchema, columns.size() + 1);
  thrift::Writer root(out);
  root.Binary(schema_element::kName, "filters");
  root.I32(schema_element::kNumChildren, static_cast<int32_t>(columns.size()));
  root.End();
  for (const FileFacts::Column& column : columns) {
    thrift::Writer element(out);
    element.I32(schema_element::kType, kByteArray);
    element.I32(schema_element::kRepetition, kRequired);
    element.Binary(schema_element::kName, column.name);
    element.End();
  }
  file.I64(file_metadata::kNumRows, static_cast<int64_t>(pieces));
  file.StructList(file_metadata::kRowGroups, pieces);
  for (auto chunk = chunks.begin(); chunk != chunks.end();) {
    thrift::Writer group(out);
    group.StructList(row_group::kColumns, columns.size());
    uint64_t bytes = 0;
    for (const FileFacts::Column& column : columns) {
      DescribeChunk(column.name, {chunk->offset, chunk->length}, out);
      bytes += (chunk++)->length;
    }
    group.I64(row_group::kTotalByteSize, static_cast<int64_t>(bytes));
    group.I64(row_group::kNumRows, 1);
    group.End();
  }
  file.End();
  AppendFooterEnd(out);
  return out;
}

}  // namespace

Result<WrittenFilters> WriteFilterFile(const Footer& of, std::span<const ColumnBlooms> columns,
                                       const KeepBytes& keep) {
  const uint64_t pieces = BloomPiecesFor(of.rows(), of.row_group_count());
  LACUNA_TRY(keep(kParquetMagic));
  uint64_t offset = kParquetMagic.size();
  std::vector<Chunk> chunks;
  for (uint64_t piece = 0; piece < pieces; ++piece) {
    for (const ColumnBlooms& column : columns) {
      std::vector<std::string> slices;
      for (const ByteSource& bloom : column.blooms) {
        const uint64_t size = bloom.size / pieces;
        LACUNA_ASSIGN(slices.emplace_back(), bloom.ReadString(size * piece, size));
      }
      const std::string page = PageOf(EncodeBloomPiece(of.id(), slices, pieces));
      chunks.push_back({offset, page.size(), Sha256(page), FastHash(page)});
      offset += page.size();
      LACUNA_TRY(keep(page));
    }
  }
  FileFacts facts;
  std::vector<std::string> names;
  for (const ColumnBlooms& column : columns) {
    facts.columns.push_back({FilterColumnName(column.name), "BLOB"});
    names.push_back(column.name);
  }
  WrittenFilters written;
  LACUNA_ASSIGN(written.footer, SealChunks(TailOf(facts.columns, chunks), chunks, facts));
  const Footer& footer = *written.footer;
  written.described = {footer.id(), footer.file_size(), footer.size(), pieces, std::move(names)};
  return written;
}

}  // namespace lacuna::format
