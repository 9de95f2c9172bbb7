#include "sync/iceberg/history.h"

#include <algorithm>
#include <map>

#include "base/parallel.h"
#include "sync/iceberg/manifests.h"
#include "sync/store/s3.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;

constexpr size_t kCommitsMax = 10'000;

// Oldest first. Expiring a snapshot leaves its id in its child.
std::optional<std::vector<const Json*>> SnapshotsAfter(const Json& metadata,
                                                       const std::string& position) {
  std::map<std::string, const Json*> by_id;
  for (const Json& snapshot : metadata.at("snapshots")) {
    by_id[snapshot.at("snapshot-id").dump()] = &snapshot;
  }
  std::vector<const Json*> snapshots;
  for (std::string id = metadata.at("current-snapshot-id").dump(); id != position;) {
    const auto found = by_id.find(id);
    if (found == by_id.end() || snapshots.size() == kCommitsMax) return std::nullopt;
    snapshots.push_back(found->second);
    id = found->second->value("parent-snapshot-id", Json()).dump();
  }
  std::ranges::reverse(snapshots);
  return snapshots;
}

Status Describe(Store& store, const IcebergPlace& place, const Json& snapshot,
                SourceCommit& commit) {
  const std::string operation = snapshot.value("summary", Json::object()).value("operation", "");
  if (operation == "append") commit.kind = SourceCommit::Kind::kAppend;
  if (operation == "replace") commit.kind = SourceCommit::Kind::kRewrite;
  return ReadChangedFiles(store, place, snapshot, commit);
}

}  // namespace

Result<std::optional<std::vector<SourceCommit>>> IcebergCommitsSince(
    Store& store, const IcebergMetadata& metadata, const std::string& position) {
  std::optional<std::vector<SourceCommit>> commits;
  const Status read = CatchBadMetadata(metadata.url, [&]() -> Status {
    const auto snapshots = SnapshotsAfter(metadata.json, position);
    if (!snapshots) return {};
    LACUNA_ASSIGN(const IcebergPlace place, IcebergPlace::Of(metadata));
    commits.emplace(snapshots->size());
    return ParallelFor(snapshots->size(), store.jobs(), [&](size_t i) {
      return CatchBadMetadata(
          metadata.url, [&] { return Describe(store, place, *(*snapshots)[i], (*commits)[i]); });
    });
  });
  if (read.ok()) return commits;
  // A snapshot has just been expired, or a bucket has archived its manifests.
  if (read.error().code == Code::kNotFound || IsArchived(read.error())) return std::nullopt;
  return read.error();
}

}  // namespace lacuna::sync
