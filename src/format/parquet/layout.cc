#include "format/parquet/layout.h"

#include <algorithm>
#include <bitset>
#include <limits>
#include <span>

#include "base/bytes.h"
#include "base/text.h"
#include "format/parquet/fields.h"
#include "format/parquet/thrift.h"

namespace lacuna::format {
namespace {

using thrift::Field;
using thrift::Reader;
using thrift::Type;

constexpr std::string_view kEncryptedMagic = "PARE";
constexpr uint64_t kRowsMax = std::numeric_limits<int64_t>::max();
// Keeps a footer of one-byte structs from taking many times its size in memory.
constexpr size_t kSchemaElementsMax = 1'000'000;
constexpr size_t kStructBytesMin = 3;

constexpr int64_t kRepeated = 2;
// The engine's time doubles with each list in a list, and Arrow's readers stop at 64 levels.
constexpr size_t kListsDeepMax = 20;
constexpr size_t kGroupsDeepMax = 62;

struct SchemaNode {
  std::string_view name;
  int64_t children = 0;
  bool has_type = false;
  bool repeated = false;
};

SchemaNode ReadSchemaNode(std::string_view encoded) {
  SchemaNode node;
  Reader reader(encoded);
  for (Field field; reader.NextWholeField(field);) {
    if (field.id == schema_element::kType) node.has_type = true;
    if (field.id == schema_element::kName) node.name = thrift::Binary(field);
    if (field.id == schema_element::kNumChildren) node.children = thrift::Integer(field);
    if (field.id == schema_element::kRepetition)
      node.repeated = thrift::Integer(field) == kRepeated;
  }
  return node;
}

// The schema is a tree in depth-first order, in which each group gives its number of children.
Status FindColumns(Layout& layout) {
  if (layout.schema.empty()) return BadFooter("it has no schema");
  const auto element_count = static_cast<int64_t>(layout.schema.size());
  uint32_t next = 1;
  for (int64_t left = ReadSchemaNode(layout.schema[0]).children; left > 0; --left) {
    FileColumn column;
    column.first_leaf = layout.leaf_count;
    const uint32_t first = next;
    for (int64_t awaited = 1; awaited > 0; --awaited, ++next) {
      if (next == element_count) return BadFooter("its schema ends early");
      const SchemaNode node = ReadSchemaNode(layout.schema[next]);
      if (node.children < 0 || node.children > element_count) {
        return BadFooter("a group in its schema has an impossible number of children");
      }
      if (next == first) column.name = node.name;
      if (node.children == 0 && node.has_type) ++column.leaf_count;
      awaited += node.children;
    }
    // The format forbids empty groups, and they would cost bounds without costing footer bytes.
    if (column.leaf_count == 0) return BadFooter("a column is a group with nothing in it");
    layout.leaf_count += column.leaf_count;
    layout.column_elements.push_back(first);
    layout.columns.push_back(std::move(column));
  }
  if (next != element_count) return BadFooter("its schema has elements outside the root");
  layout.column_elements.push_back(next);
  return {};
}

class LayoutParser {
 public:
  explicit LayoutParser(std::string_view file_metadata) : reader_(file_metadata) {}

  Result<Layout> Parse() && {
    std::bitset<file_metadata::kEncryptionAlgorithm + 1> seen;
    for (Field field; reader_.NextField(field);) {
      if (field.id > 0 && static_cast<size_t>(field.id) < seen.size()) {
        // Readers disagree about which of the two counts.
        if (seen[static_cast<size_t>(field.id)]) return BadFooter("it has a field twice");
        seen.set(static_cast<size_t>(field.id));
      }
      LACUNA_TRY(ReadField(field));
    }
    if (!reader_.ok()) return Malformed();
    if (seen[file_metadata::kEncryptionAlgorithm]) return Encrypted();
    LACUNA_TRY(FindColumns(layout_));
    if (chunks_per_row_group_.value_or(layout_.leaf_count) != layout_.leaf_count) {
      return BadFooter("its row groups do not have one chunk for each column");
    }
    return std::move(layout_);
  }

 private:
  static Error Malformed() { return BadFooter("it is not valid Thrift"); }

  Status ReadField(const Field& field) {
    switch (field.id) {
      case file_metadata::kSchema:
        LACUNA_TRY(ReadStructs(field, layout_.schema));
        if (layout_.schema.size() > kSchemaElementsMax) return BadFooter("its schema is too large");
        break;
      case file_metadata::kRowGroups:
        for (size_t left = reader_.StructList(field.type); left > 0; --left) {
          LACUNA_TRY(ReadRowGroup());
        }
        break;
      case file_metadata::kKeyValues:
        return ReadKeyValues(field);
      case file_metadata::kCreatedBy:
        layout_.created_by = reader_.Binary(field.type);
        break;
      default:
        reader_.Skip(field.type);
    }
    return {};
  }

  Status ReadStructs(const Field& list, std::vector<std::string_view>& structs) {
    for (size_t left = reader_.StructList(list.type); left > 0; --left) {
      structs.push_back(reader_.Skip(Type::kStruct));
      if (structs.back().size() < kStructBytesMin) return Malformed();
    }
    return {};
  }

  Status ReadRowGroup() {
    const char* const start = reader_.position();
    const size_t chunks_before = layout_.chunks.size();
    int64_t rows = -1;
    int chunk_lists = 0;
    for (Field field; reader_.NextField(field);) {
      if (field.id == row_group::kColumns) {
        ++chunk_lists;
        LACUNA_TRY(ReadStructs(field, layout_.chunks));
      } else if (field.id == row_group::kNumRows) {
        rows = reader_.Integer(field.type);
      } else {
        reader_.Skip(field.type);
      }
    }
    if (!reader_.ok() || chunk_lists != 1) return Malformed();
    if (rows < 0 || static_cast<uint64_t>(rows) > kRowsMax - layout_.rows) {
      return BadFooter("a row group has an impossible number of rows");
    }
    const size_t chunks = layout_.chunks.size() - chunks_before;
    if (chunks_per_row_group_.value_or(chunks) != chunks) {
      return BadFooter("its row groups have different numbers of chunks");
    }
    chunks_per_row_group_ = chunks;
    layout_.rows += static_cast<uint64_t>(rows);
    layout_.row_groups.push_back({static_cast<uint64_t>(rows), {start, reader_.position()}});
    return {};
  }

  Status ReadKeyValues(const Field& list) {
    std::vector<std::string_view> pairs;
    LACUNA_TRY(ReadStructs(list, pairs));
    for (const std::string_view pair : pairs) {
      std::string_view key;
      std::string_view value;
      for (const Field& field : thrift::Fields(pair)) {
        if (field.id == key_value::kKey) key = thrift::Binary(field);
        if (field.id == key_value::kValue) value = thrift::Binary(field);
      }
      if (key == kSealKey) {
        layout_.seal = value;
      } else {
        layout_.key_values.push_back({key, pair});
      }
    }
    return {};
  }

  Reader reader_;
  Layout layout_;
  std::optional<size_t> chunks_per_row_group_;
};

Error Truncated(std::string_view sign) {
  return Fail(Code::kInvalid, Reason::kTruncated,
              "the file is truncated: {}; if it is still being written, wait, and otherwise copy "
              "it again",
              sign);
}

// The size of the whole footer, from its last kFooterEndBytes.
uint64_t TailSize(std::string_view end) {
  return uint64_t{ByteReader(end).U32()} + kFooterEndBytes;
}

}  // namespace

Result<Layout> ParseLayout(std::string_view tail) {
  if (tail.size() < kFooterEndBytes || !tail.ends_with(kParquetMagic) ||
      TailSize(tail.substr(tail.size() - kFooterEndBytes)) != tail.size()) {
    return BadFooter("it does not end with its own length and PAR1");
  }
  if (tail.size() > kFooterBytesMax) return FooterTooLarge(tail.size());
  return LayoutParser(tail.substr(0, tail.size() - kFooterEndBytes)).Parse();
}

Result<std::string> ReadTail(const ByteSource& file) {
  LACUNA_ASSIGN(const std::string start,
                file.ReadString(0, std::min<uint64_t>(file.size, kParquetMagic.size())));
  if (start == kEncryptedMagic) return Encrypted();
  if (start != kParquetMagic) {
    return Fail(Code::kInvalid, Reason::kNotParquet, "the file is not Parquet: {}",
                start.empty() ? "it is empty" : "it does not start with PAR1");
  }
  if (file.size < kParquetMagic.size() + kFooterEndBytes) return Truncated("it has no footer");

  LACUNA_ASSIGN(const std::string end,
                file.ReadString(file.size - kFooterEndBytes, kFooterEndBytes));
  if (end.ends_with(kEncryptedMagic)) return Encrypted();
  if (!end.ends_with(kParquetMagic))
    return Truncated("it starts with PAR1 but does not end with it");
  const uint64_t size = TailSize(end);
  if (size > file.size - kParquetMagic.size()) {
    return Truncated(std::format("its footer claims {} bytes of the file's {}", size, file.size));
  }
  if (size > kFooterBytesMax) return FooterTooLarge(size);
  return file.ReadString(file.size - size, size);
}

Status CheckNesting(const Layout& layout) {
  std::vector<SchemaNode> open;  // each with the number of its children that are still to come
  for (const std::string_view element : std::span(layout.schema).subspan(1)) {
    while (!open.empty() && open.back().children == 0) open.pop_back();
    if (!open.empty()) --open.back().children;
    open.push_back(ReadSchemaNode(element));
    const auto lists = static_cast<size_t>(std::ranges::count_if(open, &SchemaNode::repeated));
    if (lists <= kListsDeepMax && open.size() <= kGroupsDeepMax + 1) continue;
    return Fail(Code::kInvalid, Reason::kUnreadableColumn,
                "its column '{}' nests more than {} lists or maps, or {} levels in all; write it "
                "flatter, or as JSON text",
                Printable(open.front().name), kListsDeepMax, kGroupsDeepMax);
  }
  return {};
}

Error BadFooter(std::string_view cause) {
  return Fail(Code::kInvalid, Reason::kBadFooter, "the Parquet footer is damaged: {}", cause);
}

Error Encrypted() {
  return Fail(Code::kInvalid, Reason::kEncrypted,
              "the file is encrypted, which Lacuna does not support; publish a decrypted copy");
}

Error FooterTooLarge(uint64_t bytes) {
  return Fail(Code::kInvalid, Reason::kFooterTooLarge,
              "the footer takes {}, over the limit of {}; write files with fewer row groups",
              FormatSize(bytes), FormatSize(kFooterBytesMax));
}

Error AsDamage(Error error) {
  if (error.code == Code::kInvalid) error.code = Code::kCorrupt;
  return error;
}

}  // namespace lacuna::format
