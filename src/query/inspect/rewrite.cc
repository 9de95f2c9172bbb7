#include "query/inspect/rewrite.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/parser/keyword_helper.hpp"
#include "format/parquet/fields.h"
#include "format/parquet/layout.h"
#include "format/parquet/relocate.h"
#include "format/parquet/thrift.h"
#include "mend/durations.h"
#include "query/inspect/output_files.h"
#include "query/inspect/reader.h"
#include "query/types/file_types.h"
#include "query/types/parquet_columns.h"
#include "query/types/stored_values.h"

namespace lacuna::query {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
namespace thrift = format::thrift;

constexpr const char* kRowsFunction = "lacuna_rewritten_rows";
constexpr int16_t kSchema = format::file_metadata::kSchema;
constexpr int16_t kLogicalType = 10;  // in a SchemaElement
// The engine would make up a name for a column that has none, and might rename another for it.
constexpr std::string_view kUnnamed = "\x01unnamed";

// The engine writes nanoseconds only as local timestamps. MarkNanoseconds then mends the footer.
LogicalType Disguised(const LogicalType& type) {
  if (type == DurationType()) return LogicalType::BIGINT;
  const bool nanos =
      type.id() == LogicalTypeId::TIME_NS || type.id() == LogicalTypeId::TIMESTAMP_NS;
  return nanos ? LogicalType::TIMESTAMP_NS : type;
}

// The rows of the input, as the output's columns.
class Rows {
 public:
  Rows(const format::ByteSource* input, std::span<const format::ExportColumn> columns)
      : columns_(columns) {
    int leaves = 0;
    for (const format::ExportColumn& column : columns) {
      const LogicalType type = ParseType(column.type);
      types_.push_back(duckdb::TypeVisitor::VisitReplace(type, Writable));
      for (const LogicalType& leaf : LeavesOf(type)) {
        has_floats_ = has_floats_ || leaf.IsFloating();
        has_json_ = has_json_ || leaf.IsJSONType();
        if (leaf.id() == LogicalTypeId::SQLNULL) null_leaves_.push_back(leaves);
        if (leaf == DurationType()) duration_leaves_.push_back(leaves);
        if (Disguised(leaf).id() == LogicalTypeId::TIMESTAMP_NS) nano_types_.push_back(leaf);
        ++leaves;
      }
    }
    if (input == nullptr) return;
    InputParquet file(*input);
    for (const format::ExportColumn& column : columns) {
      if (!column.source || column.source_type.empty()) continue;
      file.ReadAs(*column.source, ParseType(column.source_type));
    }
    scan_.emplace(file, ScanArea{0, file.metadata().row_groups.size(), 0, file.column_count()});
  }

  void Describe(duckdb::vector<LogicalType>& types, duckdb::vector<std::string>& names) const {
    for (const LogicalType& type : types_) {
      types.push_back(duckdb::TypeVisitor::VisitReplace(type, Disguised));
    }
    for (const format::ExportColumn& column : columns_)
      names.emplace_back(column.name.empty() ? kUnnamed : column.name);
  }

  void Next(duckdb::DataChunk& out) {
    if (!scan_ || !scan_->Next()) return;
    duckdb::DataChunk& in = scan_->batch();
    for (size_t i = 0; i < columns_.size(); ++i) {
      const format::ExportColumn& column = columns_[i];
      duckdb::Vector values(types_[i]);
      if (column.source) {
        ConvertStored(InputParquet::Context(), in.data[*column.source], values, in.size());
      } else {
        const duckdb::Value text = column.constant ? *column.constant : duckdb::Value();
        values.Reference(text.DefaultCastAs(types_[i]));
      }
      out.data[i].Reinterpret(values);
    }
    out.SetCardinality(in.size());
  }

  // The true type of each leaf of nanoseconds, in the file's order.
  const std::vector<LogicalType>& nano_types() const { return nano_types_; }
  const std::vector<int>& duration_leaves() const { return duration_leaves_; }
  const std::vector<int>& null_leaves() const { return null_leaves_; }
  bool has_json() const { return has_json_; }
  bool has_floats() const { return has_floats_; }

 private:
  static LogicalType Writable(const LogicalType& type) {
    return type.id() == LogicalTypeId::SQLNULL ? LogicalType::INTEGER : type;
  }

  const std::span<const format::ExportColumn> columns_;
  duckdb::vector<LogicalType> types_;
  std::vector<LogicalType> nano_types_;
  std::vector<int> duration_leaves_;
  std::vector<int> null_leaves_;
  bool has_json_ = false;
  bool has_floats_ = false;
  std::optional<InputScan> scan_;
};

struct BoundRows : duckdb::TableFunctionData {
  Rows* rows = nullptr;
};

duckdb::unique_ptr<duckdb::FunctionData> BindRows(duckdb::ClientContext& /*context*/,
                                                  duckdb::TableFunctionBindInput& input,
                                                  duckdb::vector<LogicalType>& types,
                                                  duckdb::vector<std::string>& names) {
  auto bound = duckdb::make_uniq<BoundRows>();
  bound->rows = duckdb::cast_uint64_to_pointer<Rows>(input.inputs[0].GetValue<uint64_t>());
  bound->rows->Describe(types, names);
  return bound;
}

void ScanRows(duckdb::ClientContext& /*context*/, duckdb::TableFunctionInput& input,
              duckdb::DataChunk& out) {
  input.bind_data->Cast<BoundRows>().rows->Next(out);
}

void Copy(Rows& rows, File& output, std::string_view provenance) {
  duckdb::DatabaseInstance& database = *InputParquet::Context().db;
  static std::once_flag registered;
  std::call_once(registered, [&] {
    duckdb::ExtensionLoader(database, "lacuna")
        .RegisterFunction(
            duckdb::TableFunction(kRowsFunction, {LogicalType::UBIGINT}, ScanRows, BindRows));
  });
  duckdb::Connection connection(database);
  // The writer's dictionaries take 0.0 and -0.0 for one value.
  const auto result = connection.Query(
      std::format("COPY (FROM {}({}::UBIGINT)) TO {} (FORMAT parquet, COMPRESSION zstd{}, "
                  "KV_METADATA {{'{}': {}}})",
                  kRowsFunction, duckdb::cast_pointer_to_uint64(&rows),
                  duckdb::KeywordHelper::WriteQuoted(PathForEngine(output)),
                  rows.has_floats() ? ", DICTIONARY_SIZE_LIMIT 0" : "", format::kProvenanceKey,
                  duckdb::KeywordHelper::WriteQuoted(std::string(provenance))));
  if (result->HasError()) result->ThrowError();
}

// Follows field ids down through nested structs. Empty if one is absent.
std::optional<thrift::Field> Descend(std::string_view encoded, std::initializer_list<int16_t> ids) {
  thrift::Field field{.value = encoded};
  for (const int16_t id : ids) {
    const std::vector<thrift::Field> fields = thrift::Fields(field.value);
    const auto found = std::ranges::find(fields, id, &thrift::Field::id);
    if (found == fields.end()) return std::nullopt;
    field = *found;
  }
  return field;
}

// The flag for a zone is the low half of the first byte of TimestampType. TimeType has the same
// fields, under an id that is the high half of the byte before. So both can be set in place.
Status MarkNanoseconds(File& file, const std::vector<LogicalType>& types) {
  constexpr int16_t kTimestamp = 8;
  constexpr int16_t kUnit = 2;
  constexpr int16_t kNanos = 3;
  constexpr std::string_view kFirstFieldTrue = "\x11";
  constexpr std::string_view kStructSeven = "\x7C";
  LACUNA_ASSIGN(const FileInfo info, file.Stat());
  LACUNA_ASSIGN(const std::string length_bytes, file.ReadString(info.size - 8, 4));
  const uint64_t length = ByteReader(length_bytes).U32();
  const uint64_t start = info.size - 8 - length;
  LACUNA_ASSIGN(const std::string footer, file.ReadString(start, length));
  size_t leaf = 0;
  for (const auto element : thrift::Structs(Descend(footer, {kSchema}).value_or(thrift::Field()))) {
    const auto timestamp = Descend(element, {kLogicalType, kTimestamp});
    if (!timestamp || !Descend(timestamp->value, {kUnit, kNanos})) continue;
    const auto offset = static_cast<uint64_t>(timestamp->value.data() - footer.data());
    const LogicalType& type = types.at(leaf++);
    if (type == ZonedNanosType()) LACUNA_TRY(file.Write(start + offset, kFirstFieldTrue));
    if (type == TimeNanosType()) LACUNA_TRY(file.Write(start + offset - 1, kStructSeven));
  }
  LACUNA_CHECK(leaf == types.size());
  return {};
}

void AppendAsNull(std::string_view element, std::string& out) {
  constexpr int16_t kUnknown = 11;
  thrift::Writer writer(out);
  for (const thrift::Field& field : thrift::Fields(element)) {
    if (field.id <= format::schema_element::kName) writer.Copy(field);
  }
  thrift::Writer logical = writer.Struct(kLogicalType);
  logical.Struct(kUnknown).End();
  logical.End();
  writer.End();
}

using StructEdit = std::function<void(std::string_view encoded, std::string& out)>;

// Appends `encoded`, with `edit` writing the structs that `ids` lead to, through lists of them too.
void AppendEdited(std::string_view encoded, std::span<const int16_t> ids, const StructEdit& edit,
                  std::string& out) {
  if (ids.empty()) {
    edit(encoded, out);
    return;
  }
  thrift::Writer writer(out);
  for (const thrift::Field& field : thrift::Fields(encoded)) {
    if (field.id != ids.front()) {
      writer.Copy(field);
    } else if (field.type == thrift::Type::kStruct) {
      std::string inner;
      AppendEdited(field.value, ids.subspan(1), edit, inner);
      writer.Copy({field.id, field.type, inner});
    } else {
      const std::vector<std::string_view> items = thrift::Structs(field);
      writer.StructList(field.id, items.size());
      for (const std::string_view item : items) AppendEdited(item, ids.subspan(1), edit, out);
    }
  }
  writer.End();
}

Status EditFooter(File& file, std::initializer_list<int16_t> ids, const StructEdit& edit) {
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(file));
  LACUNA_ASSIGN(const std::string tail, format::ReadTail(bytes));
  std::string footer;
  AppendEdited(tail, ids, edit, footer);
  format::AppendFooterEnd(footer);
  LACUNA_TRY(file.Resize(bytes.size - tail.size()));
  return file.Write(bytes.size - tail.size(), footer);
}

// The engine writes a column that has no type as integers. These leaves get Parquet's own for it.
Status MarkNulls(File& file, const std::vector<int>& leaves) {
  int leaf = 0;
  return EditFooter(file, {kSchema}, [&](std::string_view element, std::string& out) {
    const bool is_leaf = Descend(element, {format::schema_element::kType}).has_value();
    if (is_leaf && std::ranges::binary_search(leaves, leaf++)) {
      AppendAsNull(element, out);
    } else {
      out += element;
    }
  });
}

// Empties kUnnamed in the field `id`, which is a text or a list of them.
StructEdit EmptyingName(int16_t id) {
  return [id](std::string_view encoded, std::string& out) {
    const std::string name = static_cast<char>(kUnnamed.size()) + std::string(kUnnamed);
    thrift::Writer writer(out);
    for (const thrift::Field& field : thrift::Fields(encoded)) {
      std::string value(field.value);
      const size_t at = field.id == id ? value.find(name) : std::string::npos;
      if (at != std::string::npos) value.replace(at, name.size(), 1, '\0');
      writer.Copy({field.id, field.type, value});
    }
    writer.End();
  };
}

Status RestoreEmptyName(File& file) {
  LACUNA_TRY(EditFooter(file, {kSchema}, EmptyingName(format::schema_element::kName)));
  return EditFooter(file,
                    {format::file_metadata::kRowGroups, format::row_group::kColumns,
                     format::column_chunk::kMetadata},
                    EmptyingName(format::column_metadata::kPathInSchema));
}

}  // namespace

Status RewriteFile(const format::ByteSource* input, std::span<const format::ExportColumn> columns,
                   File& output, std::string_view provenance) {
  try {
    Rows rows(input, columns);
    Copy(rows, output, provenance);
    LACUNA_TRY(MarkNanoseconds(output, rows.nano_types()));
    if (!rows.null_leaves().empty()) LACUNA_TRY(MarkNulls(output, rows.null_leaves()));
    if (std::ranges::count(columns, "", &format::ExportColumn::name) > 0)
      LACUNA_TRY(RestoreEmptyName(output));
    // Without Arrow's key, Polars takes JSON for bytes.
    if (!rows.duration_leaves().empty() || rows.has_json()) {
      LACUNA_TRY(mend::DeclareDurations(output, rows.duration_leaves()));
    }
    return output.Sync();
  } catch (const std::exception& exception) {
    return Fail(Code::kIo, Reason::kRewriteFailed, "can't write it with the version's columns ({})",
                EngineMessage(exception));
  }
}

}  // namespace lacuna::query
