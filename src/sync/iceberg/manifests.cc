#include "sync/iceberg/manifests.h"

#include <algorithm>
#include <iterator>
#include <tuple>

#include "base/parallel.h"
#include "base/text.h"
#include "sync/iceberg/avro.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;

enum Content : uint8_t { kData, kPositionDeletes, kEqualityDeletes };
constexpr int kDeletedStatus = 2;

int64_t NumberOr(const Json& record, const char* name, int64_t absent) {
  const auto found = record.find(name);
  return found == record.end() || found->is_null() ? absent : found->get<int64_t>();
}

Result<std::vector<Json>> ReadRecords(Store& store, const Object& object) {
  static const std::set<std::string> statistics = {
      "column_sizes", "value_counts", "null_value_counts", "nan_value_counts", "distinct_counts",
      "lower_bounds", "upper_bounds", "split_offsets",     "partitions"};
  LACUNA_ASSIGN(const std::string bytes, store.Read(object));
  std::vector<Json> records;
  LACUNA_TRY(CatchBadMetadata(object.url, [&] {
    ForEachAvroRecord(bytes, statistics,
                      [&](Json record) { records.push_back(std::move(record)); });
    return Status();
  }));
  return records;
}

Status CheckApplicable(const Json& file) {
  const int64_t content = NumberOr(file, "content", kData);
  const std::string path = file.at("file_path");
  if (content > kPositionDeletes || content < kData) {
    return Unsupported(
        (content == kEqualityDeletes ? "the equality delete file " : "the unknown kind of file ") +
            path,
        "have the source apply it, as rewrite_data_files does");
  }
  const std::string format = file.at("file_format");
  if (ToLower(format) == "parquet") return {};
  return Unsupported(std::format("the {} file {}", format, path),
                     "have the source rewrite it as Parquet");
}

Status ReadManifest(Store& store, const IcebergMetadata& metadata, const Json& manifest,
                    std::vector<IcebergFile>& files) {
  LACUNA_ASSIGN(const std::string url,
                IcebergUrl(metadata, manifest.at("manifest_path").get<std::string>()));
  LACUNA_ASSIGN(const Object object, manifest.contains("manifest_length")
                                         ? Object{url, manifest["manifest_length"]}
                                         : store.Stat(url));
  LACUNA_ASSIGN(std::vector<Json> entries, ReadRecords(store, object));
  for (Json& entry : entries) {
    if (entry.at("status") == kDeletedStatus) continue;
    Json& file = entry.at("data_file");
    LACUNA_TRY(CheckApplicable(file));
    LACUNA_ASSIGN(std::string path, IcebergUrl(metadata, file["file_path"].get<std::string>()));
    files.push_back({{std::move(path), file.at("file_size_in_bytes")},
                     NumberOr(file, "content", kData) == kPositionDeletes,
                     NumberOr(entry, "sequence_number", NumberOr(manifest, "sequence_number", 0)),
                     static_cast<int>(NumberOr(manifest, "partition_spec_id", 0)),
                     std::move(file["partition"])});
  }
  return {};
}

Result<std::vector<Json>> ListManifests(Store& store, const IcebergMetadata& metadata,
                                        const Json& snapshot) {
  if (snapshot.contains("manifest-list")) {
    LACUNA_ASSIGN(const std::string url,
                  IcebergUrl(metadata, snapshot["manifest-list"].get<std::string>()));
    LACUNA_ASSIGN(const Object list, store.Stat(url));
    return ReadRecords(store, list);
  }
  std::vector<Json> manifests;
  for (const Json& path : snapshot.at("manifests")) manifests.push_back({{"manifest_path", path}});
  return manifests;
}

}  // namespace

Result<std::vector<IcebergFile>> ReadLiveFiles(Store& store, const IcebergMetadata& metadata,
                                               const Json& snapshot) {
  LACUNA_ASSIGN(const std::vector<Json> manifests, ListManifests(store, metadata, snapshot));
  std::vector<std::vector<IcebergFile>> found(manifests.size());
  LACUNA_TRY(ParallelFor(manifests.size(), store.jobs(), [&](size_t i) {
    return CatchBadMetadata("a manifest of " + metadata.url,
                            [&] { return ReadManifest(store, metadata, manifests[i], found[i]); });
  }));
  std::vector<IcebergFile> files;
  for (std::vector<IcebergFile>& some : found) std::ranges::move(some, std::back_inserter(files));
  std::ranges::sort(
      files, {}, [](const IcebergFile& file) { return std::tie(file.sequence, file.object.url); });
  return files;
}

}  // namespace lacuna::sync
