#include "format/merge.h"

#include <algorithm>
#include <deque>

#include "base/bytes.h"
#include "format/parquet/fields.h"
#include "format/parquet/relocate.h"
#include "format/parquet/seal_record.h"
#include "format/parquet/thrift.h"
#include "format/writers.h"

namespace lacuna::format {
namespace {

using thrift::Field;

// Readers trust or distrust statistics by the writer's name, so a mixed file can't claim one.
constexpr std::string_view kMixedWriters = "lacuna compact";
// GeoParquet's entry describes how columns are read, so it is part of the schema.
constexpr std::string_view kGeoKey = "geo";

// Appends the row group's chunks to the record, and its Thrift to `out`.
void AppendRowGroup(const Footer& input, uint32_t row_group, SealRecord& record, std::string& out) {
  const uint64_t start = record.footer_offset;
  thrift::Writer writer(out);
  writer.StructList(row_group::kColumns, input.leaf_count());
  for (uint32_t leaf = 0; leaf < input.leaf_count(); ++leaf) {
    const uint32_t index = input.chunk_index(row_group, leaf);
    Chunk& chunk = record.chunks.emplace_back(input.chunk(index));
    chunk.offset = record.footer_offset;
    record.footer_offset += chunk.length;
    AppendMovedChunk(input, index, chunk.offset, out);
  }
  for (const Field& field : thrift::Fields(input.row_group_thrift(row_group))) {
    if (field.id == row_group::kFileOffset) {
      writer.I64(field.id, static_cast<int64_t>(start));
    } else if (field.id == row_group::kTotalCompressedSize) {
      writer.I64(field.id, static_cast<int64_t>(record.footer_offset - start));
    } else if (field.id != row_group::kColumns && field.id != row_group::kOrdinal &&
               field.id != kExtensionField) {
      writer.Copy(field);
    }
  }
  writer.End();
}

// The row groups of one input that go into the merged file.
struct Part {
  const Footer* input;
  std::vector<uint32_t> row_groups;
};

std::vector<Part> KeptParts(std::span<const FooterPtr> inputs, const MergeOptions& options) {
  std::vector<Part> parts;
  for (size_t place = 0; place < inputs.size(); ++place) {
    Part& part = parts.emplace_back(Part{inputs[place].get(), {}});
    for (uint32_t row_group = 0; row_group < part.input->row_group_count(); ++row_group) {
      if (!options.omitted.contains({place, row_group})) part.row_groups.push_back(row_group);
    }
  }
  return parts;
}

// A FileMetaData with only the fields that differ from the first input's.
Result<std::string> WriteChangedFields(std::span<const Part> parts, SealRecord& record) {
  int64_t rows = 0;
  size_t row_group_count = 0;
  std::string_view created_by = parts.front().input->created_by();
  for (const auto& [input, row_groups] : parts) {
    for (const uint32_t row_group : row_groups) {
      if (__builtin_add_overflow(rows, input->rows(row_group), &rows)) {
        return Fail(Code::kInvalid, Reason::kCannotMerge,
                    "the files have too many rows for one file");
      }
    }
    row_group_count += row_groups.size();
    if (input->created_by() != created_by) created_by = kMixedWriters;
  }

  std::string out;
  thrift::Writer writer(out);
  writer.I64(file_metadata::kNumRows, rows);
  writer.StructList(file_metadata::kRowGroups, row_group_count);
  for (const auto& [input, row_groups] : parts) {
    for (const uint32_t row_group : row_groups) AppendRowGroup(*input, row_group, record, out);
  }
  if (!created_by.empty()) writer.Binary(file_metadata::kCreatedBy, created_by);
  writer.End();
  return out;
}

void RecordColumns(std::span<const Part> parts, SealRecord& record) {
  const Footer& first = *parts.front().input;
  record.has_optional_nanoseconds = first.has_optional_nanoseconds();
  for (uint32_t column = 0; column < first.columns().size(); ++column) {
    std::string_view schema_name;
    for (const Field& field : thrift::Fields(first.column_schema_thrift(column).front())) {
      if (field.id == schema_element::kName) schema_name = thrift::Binary(field);
    }
    const FileColumn& described = first.columns()[column];
    record.columns.push_back({StoredName(described.name, schema_name), described.type});
    std::vector<Bounds>& kept = record.bounds.emplace_back();
    for (const auto& [input, row_groups] : parts) {
      std::vector<Bounds> all = input->bounds(column);
      for (const uint32_t row_group : row_groups) kept.push_back(std::move(all[row_group]));
    }
  }
}

// What only some inputs say is not true of the whole.
std::vector<Footer::KeyValue> SharedKeyValues(std::span<const FooterPtr> inputs) {
  std::vector<Footer::KeyValue> shared = inputs.front()->key_values();
  for (const FooterPtr& input : inputs.subspan(1)) {
    std::erase_if(shared, [&](const Footer::KeyValue& pair) {
      return std::ranges::find(input->key_values(), pair.thrift, &Footer::KeyValue::thrift) ==
             input->key_values().end();
    });
  }
  return shared;
}

// Nothing, if the merged file names the inputs' writer.
std::map<std::string, std::string> WhatTheWriterTold(std::span<const FooterPtr> inputs) {
  std::vector<const Footer*> all;
  for (const FooterPtr& input : inputs) all.push_back(input.get());
  const std::string_view writer = all.front()->created_by();
  const bool keeps_writer = !IsOwnWriter(writer) &&
                            std::ranges::count(all, writer, &Footer::created_by) == std::ssize(all);
  return keeps_writer ? std::map<std::string, std::string>() : LowestTimeEntries(all);
}

}  // namespace

Digest MergeKey(const Footer& footer) {
  ByteWriter key;
  key.Varint(footer.schema_thrift().size());
  // The root's name means nothing, and differs between writers.
  for (const std::string_view element : footer.schema_thrift().subspan(1)) key.String(element);
  for (const FileColumn& column : footer.columns()) {
    key.String(column.name);
    key.String(column.type);
  }
  for (const Footer::KeyValue& pair : footer.key_values()) {
    if (pair.key == kGeoKey) key.String(pair.thrift);
  }
  // The statistics that are carried over mean something only under their own column orders.
  for (const Field& field : thrift::Fields(footer.file_metadata_thrift())) {
    if (field.id == file_metadata::kColumnOrders) key.String(field.value);
  }
  return Sha256(key.view());
}

Result<FooterPtr> MergeFooters(std::span<const FooterPtr> inputs, const MergeOptions& options) {
  if (inputs.empty()) {
    return Fail(Code::kInvalid, Reason::kCannotMerge, "there are no files to merge");
  }
  const Digest key = MergeKey(*inputs.front());
  for (const FooterPtr& input : inputs.subspan(1)) {
    if (MergeKey(*input) != key) {
      return Fail(Code::kInvalid, Reason::kCannotMerge, "files {} and {} have different schemas",
                  inputs.front()->id().Hex(), input->id().Hex());
    }
  }

  SealRecord record{kParquetMagic.size(), Sha256(kParquetMagic), {}, {}, {}};
  const std::vector<Part> parts = KeptParts(inputs, options);
  RecordColumns(parts, record);
  LACUNA_ASSIGN(const std::string changed, WriteChangedFields(parts, record));
  std::vector<Field> fields = thrift::Fields(changed);
  for (const Field& field : thrift::Fields(inputs.front()->file_metadata_thrift())) {
    // A file-level field that we don't know may describe the first input alone.
    if (field.id == file_metadata::kVersion || field.id == file_metadata::kSchema ||
        field.id == file_metadata::kColumnOrders) {
      fields.push_back(field);
    }
  }

  std::vector<Footer::KeyValue> key_values = SharedKeyValues(inputs);
  std::map<std::string, std::string> added = options.key_values;
  added.merge(WhatTheWriterTold(inputs));
  std::deque<std::string> encoded;
  for (const auto& [name, value] : added) {
    std::erase_if(key_values, [&](const Footer::KeyValue& pair) { return pair.key == name; });
    key_values.push_back({name, encoded.emplace_back(EncodeKeyValue(name, value))});
  }
  return WriteSealedFooter(std::move(fields), key_values, record);
}

}  // namespace lacuna::format
