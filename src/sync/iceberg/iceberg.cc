#include "sync/iceberg/iceberg.h"

#include <arrow/util/decimal.h>
#include <parquet/exception.h>

#include <algorithm>
#include <map>
#include <unordered_map>

#include "base/mutex.h"
#include "base/parallel.h"
#include "mend/calendar.h"
#include "sync/iceberg/manifests.h"
#include "sync/store/parquet_rows.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;

constexpr int kFormatVersionMax = 2;

// For each spec, the columns whose values are those of partition fields, by the fields' ids.
using Identities = std::map<int, std::map<std::string, const SourceColumn*>>;

Identities IdentitiesOf(const Json& metadata, std::span<const SourceColumn> columns) {
  const Json only = {{{"spec-id", 0}, {"fields", metadata.value("partition-spec", Json())}}};
  Identities identities;
  for (const Json& spec : metadata.value("partition-specs", only)) {
    int next_id = 1000;
    for (const Json& field : spec.at("fields")) {
      const int id = field.value("field-id", next_id++);
      const auto column =
          std::ranges::find(columns, field.at("source-id").get<int>(),
                            [](const SourceColumn& known) { return known.field.id; });
      if (field.at("transform") != "identity" || column == columns.end()) continue;
      identities[spec.at("spec-id")][std::to_string(id)] = &*column;
    }
  }
  return identities;
}

std::optional<std::string> PartitionText(const Json& value, const std::string& type) {
  if (value.is_null()) return std::nullopt;
  if (value.is_string()) return value.get<std::string>();
  if (type == "DATE") return mend::DateText(value);
  if (type.starts_with("TIMESTAMP")) {
    const int64_t micros = value;
    const int64_t in_day = ((micros % mend::kDayMicros) + mend::kDayMicros) % mend::kDayMicros;
    return mend::DateText(mend::FloorDivide(micros, mend::kDayMicros)) + " " +
           mend::TimeText(in_day * 1000);
  }
  if (!type.starts_with("DECIMAL")) return value.dump();
  const Json::binary_t& bytes = value.get_binary();
  PARQUET_ASSIGN_OR_THROW(const auto number, arrow::Decimal128::FromBigEndian(
                                                 bytes.data(), static_cast<int32_t>(bytes.size())));
  return number.ToString(std::stoi(type.substr(type.find(',') + 1)));
}

using DeletedRows = std::unordered_map<std::string, std::vector<uint64_t>>;  // by address

// A delete file applies to the files that are no newer than it.
Result<DeletedRows> ReadDeletes(Store& store, const IcebergMetadata& metadata,
                                std::span<const IcebergFile> files) {
  std::vector<const IcebergFile*> deletes;
  for (const IcebergFile& file : files) {
    if (file.holds_deletes) deletes.push_back(&file);
  }
  DeletedRows deleted;
  if (deletes.empty()) return deleted;
  std::unordered_map<std::string_view, int64_t> sequences;
  for (const IcebergFile& file : files) sequences[file.object.url] = file.sequence;
  Mutex mutex;
  const auto read = [&](const IcebergFile& file) -> Status {
    DeletedRows by_path;
    LACUNA_TRY(ForEachParquetRow(store, file.object, {"file_path", "pos"}, [&](const Json& row) {
      by_path[row.at("file_path")].push_back(row.at("pos"));
    }));
    for (const auto& [path, rows] : by_path) {
      LACUNA_ASSIGN(const std::string url, IcebergUrl(metadata, path));
      const auto target = sequences.find(url);
      if (target == sequences.end() || target->second > file.sequence) continue;
      const MutexLock lock(mutex);
      deleted[url].insert(deleted[url].end(), rows.begin(), rows.end());
    }
    return {};
  };
  LACUNA_TRY(ParallelFor(deletes.size(), store.jobs(), [&](size_t i) {
    return CatchBadMetadata(deletes[i]->object.url, [&] { return read(*deletes[i]); });
  }));
  for (auto& [url, rows] : deleted) {
    std::ranges::sort(rows);
    rows.erase(std::ranges::unique(rows).begin(), rows.end());
  }
  return deleted;
}

Result<std::vector<SourceFile>> FilesOf(Store& store, const IcebergMetadata& metadata,
                                        const Json& snapshot,
                                        std::span<const SourceColumn> columns) {
  LACUNA_ASSIGN(const std::vector<IcebergFile> live, ReadLiveFiles(store, metadata, snapshot));
  LACUNA_ASSIGN(DeletedRows deleted, ReadDeletes(store, metadata, live));
  Identities identities = IdentitiesOf(metadata.json, columns);
  std::vector<SourceFile> files;
  for (const IcebergFile& file : live) {
    if (file.holds_deletes) continue;
    // They count only for a file that lacks the column, such as one that came from a Hive table.
    std::vector<format::PartitionValue> partition;
    for (const auto& [id, column] : identities[file.spec]) {
      partition.push_back(
          PartitionValueOf(*column, PartitionText(file.partition.at(id), column->type)));
    }
    const auto lost = deleted.find(file.object.url);
    const std::vector<uint64_t> rows =
        lost == deleted.end() ? std::vector<uint64_t>() : lost->second;
    const std::string_view deletes(reinterpret_cast<const char*>(rows.data()),
                                   rows.size() * sizeof(uint64_t));
    files.push_back(
        {NameOf(metadata.root, file.object.url, deletes), file.object, std::move(partition)});
    if (!rows.empty()) files.back().deleted_rows = [rows] { return std::vector(rows); };
  }
  return files;
}

Status Describe(Store& store, const IcebergMetadata& metadata, SourceSnapshot& snapshot) {
  const Json& json = metadata.json;
  const int version = json.at("format-version");
  if (version > kFormatVersionMax) {
    return Unsupported(std::format("Iceberg's format version {}", version),
                       "sync a table of version 1 or 2");
  }
  snapshot.identity = "iceberg " + json.value("table-uuid", metadata.root);
  LACUNA_ASSIGN(snapshot.columns, IcebergColumns(json));
  const Json id = json.value("current-snapshot-id", Json());
  if (id.is_null() || id == -1) {
    snapshot.description = "Iceberg with no snapshot, in " + metadata.url;
    return {};
  }
  snapshot.description = std::format("Iceberg snapshot {} in {}", id.dump(), metadata.url);
  for (const Json& known : json.at("snapshots")) {
    if (known.at("snapshot-id") != id) continue;
    LACUNA_ASSIGN(snapshot.files, FilesOf(store, metadata, known, snapshot.columns));
    return {};
  }
  throw std::runtime_error("it lacks its current snapshot");
}

}  // namespace

Result<std::optional<SourceSnapshot>> ReadIceberg(Store& store, const std::string& source) {
  LACUNA_ASSIGN(const std::optional<IcebergMetadata> metadata, ReadIcebergMetadata(store, source));
  if (!metadata) return std::nullopt;
  SourceSnapshot snapshot;
  LACUNA_TRY(CatchBadMetadata(metadata->url, [&] { return Describe(store, *metadata, snapshot); }));
  return snapshot;
}

}  // namespace lacuna::sync
