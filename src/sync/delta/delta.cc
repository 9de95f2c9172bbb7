#include "sync/delta/delta.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "format/schema.h"
#include "sync/delta/deletion_vector.h"
#include "sync/delta/log.h"
#include "sync/delta/partition_times.h"
#include "sync/metadata_json.h"
#include "sync/source_schema.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;

constexpr int kReaderVersionMax = 3;
constexpr auto kReaderFeatures = std::to_array<std::string_view>(
    {"columnMapping", "deletionVectors", "timestampNtz", "typeWidening", "typeWidening-preview",
     "v2Checkpoint", "vacuumProtocolCheck", "variantType", "variantType-preview",
     "variantShredding", "variantShredding-preview"});

Status CheckReadable(const DeltaState& state) {
  const int version = state.protocol.at("minReaderVersion");
  if (version > kReaderVersionMax) {
    return Unsupported(std::format("Delta's reader version {}", version), "upgrade Lacuna");
  }
  for (const Json& feature : state.protocol.value("readerFeatures", Json())) {
    if (std::ranges::find(kReaderFeatures, feature.get<std::string>()) != kReaderFeatures.end())
      continue;
    return Unsupported("the Delta feature " + feature.dump(),
                       "drop the feature from the table, or upgrade Lacuna");
  }
  const std::string provider = state.metadata.at("format").value("provider", "parquet");
  if (provider == "parquet") return {};
  return Unsupported("files in the format '" + provider + "'", "write the table as Parquet");
}

Result<std::vector<SourceColumn>> ColumnsOf(const Json& metadata) {
  if (metadata.value("schemaString", Json()).is_null()) {
    return Fail(Code::kInvalid, Reason::kNoColumns,
                "the source has no columns yet; sync it once something has been written to it");
  }
  const Json settings = metadata.value("configuration", Json());
  const std::string mode =
      settings.is_object() ? settings.value("delta.columnMapping.mode", "none") : "none";
  if (mode != "none" && mode != "name" && mode != "id") {
    return Unsupported("the column mapping mode '" + mode + "'", "upgrade Lacuna");
  }
  const auto identify = [&](const Json& json, mend::Field& field) {
    field.stored_names = {field.name};
    if (mode == "none") return Status();
    field.stored_names = {json.at("metadata").at("delta.columnMapping.physicalName")};
    field.id = json["metadata"].at("delta.columnMapping.id");
    field.is_found_by_id = mode == "id";
    return Status();
  };
  const SchemaDialect dialect{{{"boolean", "BOOLEAN"},
                               {"byte", "TINYINT"},
                               {"short", "SMALLINT"},
                               {"integer", "INTEGER"},
                               {"long", "BIGINT"},
                               {"float", "FLOAT"},
                               {"double", "DOUBLE"},
                               {"string", "VARCHAR"},
                               {"binary", "BLOB"},
                               {"date", "DATE"},
                               {"timestamp", "TIMESTAMPTZ"},
                               {"timestamp_ntz", "TIMESTAMP"},
                               {"variant", "JSON"},
                               {"void", "\"NULL\""}},
                              "elementType",
                              "keyType",
                              "valueType",
                              identify};
  LACUNA_ASSIGN(
      std::vector<SourceColumn> columns,
      ReadColumns(ParseMetadata(metadata.at("schemaString").get<std::string>()), dialect));
  for (const Json& name : metadata.value("partitionColumns", Json())) {
    const auto column = std::ranges::find_if(columns, [&](const SourceColumn& known) {
      return format::SameColumnName(known.field.name, name.get<std::string>());
    });
    if (column == columns.end()) throw std::runtime_error("its schema lacks " + name.dump());
    column->partition = true;
  }
  return columns;
}

// Delta has no empty partition value: that is null.
Result<std::vector<format::PartitionValue>> PartitionOf(const Json& add,
                                                        std::span<const SourceColumn> columns,
                                                        PartitionTimes& times) {
  std::vector<format::PartitionValue> partition;
  for (const SourceColumn& column : columns) {
    if (!column.partition) continue;
    std::optional<std::string> text;
    for (const auto& [name, value] : add.at("partitionValues").items()) {
      if (!format::SameColumnName(name, column.field.stored_names.front())) continue;
      if (!value.is_null() && !value.get_ref<const std::string&>().empty())
        text = value.get<std::string>();
    }
    if (text && column.type.starts_with("TIMESTAMP")) {
      LACUNA_ASSIGN(text, times.Read(column, *text));
    }
    partition.push_back(PartitionValueOf(column, std::move(text)));
  }
  return partition;
}

Result<SourceFile> FileOf(Store& store, const std::string& root, const Json& add,
                          std::span<const SourceColumn> columns, PartitionTimes& times) {
  LACUNA_ASSIGN(std::string url, DeltaUrl(root, add.at("path")));
  SourceFile file{NameOf(root, url), {url, add.at("size")}};
  LACUNA_ASSIGN(file.partition, PartitionOf(add, columns, times));
  file.added = add.value("modificationTime", Json()).dump();
  file.deletes = DeletionVectorId(add);
  if (file.deletes.empty()) return file;
  file.deleted_rows = [&store, root,
                       descriptor = add["deletionVector"]]() -> Result<std::vector<uint64_t>> {
    std::vector<uint64_t> rows;
    LACUNA_TRY(CatchBadMetadata("its deletion vector", [&]() -> Status {
      LACUNA_ASSIGN(rows, ReadDeletionVector(store, root, descriptor));
      return {};
    }));
    return rows;
  };
  return file;
}

Status Describe(Store& store, const std::string& root, const DeltaState& state,
                PartitionTimes& times, SourceSnapshot& snapshot) {
  LACUNA_TRY(CheckReadable(state));
  snapshot.identity = "delta " + state.metadata.at("id").get<std::string>();
  snapshot.description = std::format("Delta version {} of {}", state.version, root);
  snapshot.position = std::to_string(state.version);
  snapshot.commits_since = [&store, root, last = state.version](const std::string& after) {
    return ReadDeltaCommits(store, root, after, last);
  };
  LACUNA_ASSIGN(snapshot.columns, ColumnsOf(state.metadata));
  for (const Json& add : state.adds) {
    LACUNA_ASSIGN(SourceFile file, FileOf(store, root, add, snapshot.columns, times));
    snapshot.files.push_back(std::move(file));
  }
  return {};
}

}  // namespace

Result<std::optional<SourceSnapshot>> ReadDelta(Store& store, const std::string& root,
                                                const std::string& partition_zone,
                                                std::string_view known) {
  LACUNA_ASSIGN(const std::optional<DeltaState> state, ReplayDeltaLog(store, root, known));
  if (!state) return std::nullopt;
  LACUNA_ASSIGN(const auto times, PartitionTimes::In(partition_zone));
  SourceSnapshot snapshot;
  LACUNA_TRY(CatchBadMetadata(root + "/_delta_log",
                              [&] { return Describe(store, root, *state, *times, snapshot); }));
  return snapshot;
}

}  // namespace lacuna::sync
