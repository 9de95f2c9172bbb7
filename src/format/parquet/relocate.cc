#include "format/parquet/relocate.h"

#include "base/bytes.h"
#include "format/parquet/fields.h"
#include "format/parquet/thrift.h"

namespace lacuna::format {
namespace {

using thrift::Field;

void WriteMovedMetadata(std::string_view encoded, const ByteRange& range, uint64_t offset,
                        thrift::Writer writer) {
  thrift::Reader reader(encoded);
  for (Field field; reader.NextWholeField(field);) {
    switch (field.id) {
      case column_metadata::kTotalCompressedSize:
        writer.I64(field.id, static_cast<int64_t>(range.length));
        break;
      case column_metadata::kDataPageOffset:
      case column_metadata::kIndexPageOffset:
      case column_metadata::kDictionaryPageOffset: {
        // An offset outside the chunk is a writer's way of saying that there is no such page.
        const uint64_t within = static_cast<uint64_t>(thrift::Integer(field)) - range.offset;
        if (within < range.length) {
          writer.I64(field.id, static_cast<int64_t>(offset + within));
        } else if (field.id == column_metadata::kDataPageOffset) {
          writer.I64(field.id, static_cast<int64_t>(offset));
        }
        break;
      }
      case column_metadata::kBloomFilterOffset:
      case column_metadata::kBloomFilterLength:
      case kExtensionField:
        break;
      default:
        writer.Copy(field);
    }
  }
  writer.End();
}

}  // namespace

void AppendMovedChunk(const Footer& footer, uint32_t index, uint64_t offset, std::string& out) {
  AppendMovedChunk(footer.chunk_thrift(index), footer.chunk_range(index), offset, out);
}

void AppendMovedChunk(std::string_view encoded, const ByteRange& range, uint64_t offset,
                      std::string& out) {
  thrift::Writer writer(out);
  thrift::Reader reader(encoded);
  for (Field field; reader.NextWholeField(field);) {
    if (field.id == column_chunk::kFileOffset) {
      writer.I64(field.id, 0);  // Deprecated: the format now asks for 0.
    } else if (field.id == column_chunk::kMetadata && field.type == thrift::Type::kStruct) {
      WriteMovedMetadata(field.value, range, offset, writer.Struct(field.id));
    } else if (field.id < column_chunk::kOffsetIndexOffset ||
               (field.id > column_chunk::kColumnIndexLength && field.id != kExtensionField)) {
      writer.Copy(field);
    }
  }
  writer.End();
}

void AppendFooterEnd(std::string& file_metadata) {
  ByteWriter end;
  end.U32(static_cast<uint32_t>(file_metadata.size()));
  end.Raw(kParquetMagic);
  file_metadata += end.view();
}

}  // namespace lacuna::format
