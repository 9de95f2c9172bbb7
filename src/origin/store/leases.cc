#include "origin/store/leases.h"

#include <algorithm>

#include "origin/store/database.h"

namespace lacuna::origin {
namespace {

constexpr const char* kSchema =
    "CREATE TABLE leases (name BLOB, stage BLOB, kind INTEGER, digest BLOB, time_us INTEGER,"
    " PRIMARY KEY (name, stage, kind, digest)) WITHOUT ROWID";

// However old the wall clock makes a stage at startup, it gets this long to be renewed.
constexpr Duration kGraceAfterRestart = std::chrono::hours(1);

}  // namespace

Result<std::unique_ptr<Leases>> Leases::Open(FileSystem& file_system, const Path& path,
                                             Duration grace) {
  auto database = OpenChecked(file_system, path, kSchema);
  if (!database && database.error().code == Code::kCorrupt) {
    LACUNA_TRY(SetAside(file_system, path, database.error()));
    database = OpenChecked(file_system, path, kSchema);
  }
  LACUNA_TRY(database);
  std::unique_ptr<Leases> leases(new Leases(*std::move(database), grace));
  LACUNA_TRY(leases->Load());
  return leases;
}

Status Leases::Load() {
  const MutexLock lock(mutex_);
  return database_->Query("SELECT name, stage, max(time_us) FROM leases GROUP BY name, stage",
                          [&](const SqlRow& row) LACUNA_REQUIRES(mutex_) {
                            const Duration age =
                                std::chrono::microseconds(WallMicros() - row.Int(2));
                            const Duration left = std::clamp(
                                grace_ - age, std::min(grace_, kGraceAfterRestart), grace_);
                            renewals_[{std::string(row.Bytes(0)), std::string(row.Bytes(1))}] = {
                                row.Int(2), After(left), /*inherited=*/true};
                          });
}

Status Leases::Add(const std::string& table, const std::string& stage,
                   std::span<const BlobId> blobs) {
  const MutexLock lock(mutex_);
  const int64_t now_us = WallMicros();
  Renewal& renewal = renewals_[{table, stage}];
  renewal = {now_us, After(grace_), renewal.inherited};
  return database_->Transaction([&]() LACUNA_REQUIRES(mutex_) -> Status {
    for (const BlobId& blob : blobs) {
      LACUNA_TRY(database_->Run("INSERT OR REPLACE INTO leases VALUES (?, ?, ?, ?, ?)", table,
                                stage, static_cast<int>(blob.kind), blob.digest, now_us));
    }
    return {};
  });
}

Status Leases::Adopt(const std::string& table, const std::string& stage,
                     std::span<const BlobId> blobs, Deadline lapses) {
  const MutexLock lock(mutex_);
  const Deadline latest = After(grace_);
  lapses = std::min(lapses, latest);
  const int64_t time_us =
      WallMicros() - std::chrono::ceil<std::chrono::microseconds>(latest - lapses).count();
  const auto known = renewals_.find({table, stage});
  const bool extends = known == renewals_.end() || known->second.lapses < lapses;
  LACUNA_TRY(database_->Transaction([&]() LACUNA_REQUIRES(mutex_) -> Status {
    for (const BlobId& blob : blobs) {
      // A stage's age is that of its newest row.
      const char* const insert = extends && &blob == blobs.data()
                                     ? "INSERT OR REPLACE INTO leases VALUES (?, ?, ?, ?, ?)"
                                     : "INSERT OR IGNORE INTO leases VALUES (?, ?, ?, ?, ?)";
      LACUNA_TRY(
          database_->Run(insert, table, stage, static_cast<int>(blob.kind), blob.digest, time_us));
    }
    return {};
  }));
  if (!extends) return {};
  Renewal& renewal = renewals_[{table, stage}];
  renewal = {time_us, lapses, renewal.inherited || lapses - grace_ < opened_};
  return {};
}

Result<std::vector<Leases::Stage>> Leases::List(const std::string& table) {
  const MutexLock lock(mutex_);
  std::vector<Stage> stages;
  for (auto it = renewals_.lower_bound({table, ""});
       it != renewals_.end() && it->first.first == table; ++it) {
    const Renewal& renewal = it->second;
    Stage stage{it->first.second, renewal.wall_us, renewal.lapses <= Clock::now(), renewal.lapses};
    stage.inherited = renewal.inherited;
    LACUNA_TRY(database_->Query(
        "SELECT kind, digest FROM leases WHERE name = ? AND stage = ?",
        [&](const SqlRow& row) {
          stage.blobs.push_back({static_cast<BlobKind>(row.Int(0)), row.Hash(1)});
        },
        table, stage.name));
    stages.push_back(std::move(stage));
  }
  return stages;
}

std::set<std::string> Leases::Tables() {
  const MutexLock lock(mutex_);
  std::set<std::string> tables;
  for (const auto& [key, renewal] : renewals_) tables.insert(key.first);
  return tables;
}

Status Leases::Drop(const std::string& table, const Stage& stage) {
  const MutexLock lock(mutex_);
  const auto found = renewals_.find({table, stage.name});
  if (found == renewals_.end() || found->second.wall_us != stage.renewed_us) return {};
  LACUNA_TRY(database_->Run("DELETE FROM leases WHERE name = ? AND stage = ?", table, stage.name));
  renewals_.erase(found);
  return {};
}

}  // namespace lacuna::origin
