#include "format/parquet/seal_record.h"

#include <algorithm>

#include "base/bytes.h"
#include "format/codec.h"
#include "format/parquet/fields.h"
#include "format/parquet/layout.h"
#include "format/parquet/relocate.h"

namespace lacuna::format {
namespace {

// Wide tables repeat a few types, and compression can't see that through base64.
void WriteType(const std::string& type, std::vector<std::string_view>& earlier, ByteWriter& out) {
  const auto found = std::ranges::find(earlier, type);
  out.Varint(static_cast<uint64_t>(found - earlier.begin()));
  if (found != earlier.end()) return;
  out.String(type);
  earlier.emplace_back(type);
}

std::string EncodeSeal(const SealRecord& record) {
  ByteWriter head;
  head.Varint(record.footer_offset);
  head.Hash(record.gaps_sha256);

  ByteWriter bounds;
  std::vector<std::string_view> types;
  for (size_t column = 0; column < record.columns.size(); ++column) {
    const size_t start = bounds.size();
    for (const Bounds& in_row_group : record.bounds[column]) WriteBounds(in_row_group, bounds);
    head.String(record.columns[column].name);
    WriteType(record.columns[column].type, types, head);
    head.Varint(bounds.size() - start);
  }

  ByteWriter hashes;
  uint64_t previous_end = 0;
  for (const Chunk& chunk : record.chunks) {
    WriteSigned(Int128{chunk.offset} - Int128{previous_end}, head);
    head.Varint(chunk.length);
    previous_end = chunk.offset + chunk.length;
    hashes.Hash(chunk.sha256);
    hashes.U64(chunk.xxh3);
  }

  // Values must be UTF-8, hence base64. Separate parts let a reader decode only what it needs.
  std::string seal(record.has_optional_nanoseconds ? kOptionalNanosSealVersion : kSealVersion);
  for (const ByteWriter* part : {&head, &hashes, &bounds}) {
    seal += kSealSeparator;
    seal += Base64Encode(part->view());
  }
  return seal;
}

}  // namespace

std::string StoredName(std::string_view name, std::string_view schema_name) {
  return std::string(name == schema_name ? "" : name);
}

std::string EncodeKeyValue(std::string_view key, std::string_view value) {
  std::string out;
  thrift::Writer pair(out);
  pair.Binary(key_value::kKey, key);
  pair.Binary(key_value::kValue, value);
  pair.End();
  return out;
}

Result<FooterPtr> WriteSealedFooter(std::vector<thrift::Field> fields,
                                    std::span<const Footer::KeyValue> key_values,
                                    const SealRecord& record) {
  std::erase_if(fields, [](const auto& field) { return field.id == file_metadata::kKeyValues; });
  fields.push_back({file_metadata::kKeyValues, thrift::Type::kList, {}});
  std::ranges::stable_sort(fields, {}, &thrift::Field::id);

  std::string out;
  thrift::Writer writer(out);
  for (const thrift::Field& field : fields) {
    if (field.id != file_metadata::kKeyValues) {
      writer.Copy(field);
      continue;
    }
    writer.StructList(field.id, key_values.size() + 1);
    for (const Footer::KeyValue& pair : key_values) out += pair.thrift;
    out += EncodeKeyValue(kSealKey, EncodeSeal(record));
  }
  writer.End();
  if (out.size() + kFooterEndBytes > kFooterBytesMax) return FooterTooLarge(out.size());
  AppendFooterEnd(out);
  return Footer::Parse(std::move(out));
}

}  // namespace lacuna::format
