// What publishes in progress have uploaded or claimed, at this origin or at others.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/sqlite.h"
#include "origin/store/blob_store.h"

namespace lacuna::origin {

// Thread-safe and durable. Leases only spare publishers a second upload: it is the commit that
// makes sure of every copy, so no promise rests on their timer.
class Leases {
 public:
  struct Stage {
    std::string name;
    int64_t renewed_us = 0;
    bool lapsed = false;  // Silent for longer than the grace.
    Deadline lapses;
    std::vector<BlobId> blobs;
    bool inherited = false;  // It is older than this process.
  };

  static Result<std::unique_ptr<Leases>> Open(FileSystem& file_system, const Path& path,
                                              Duration grace);

  // Also renews the rest of the stage.
  Status Add(const std::string& table, const std::string& stage, std::span<const BlobId> blobs);
  // Takes on another origin's lease. The stage lasts until `lapses`, unless it already lasts
  // longer. Writes nothing if neither that nor a blob is news.
  Status Adopt(const std::string& table, const std::string& stage, std::span<const BlobId> blobs,
               Deadline lapses);
  Result<std::vector<Stage>> List(const std::string& table);
  std::set<std::string> Tables();
  // Forgets the stage, unless it was renewed after it was listed.
  Status Drop(const std::string& table, const Stage& stage);

 private:
  struct Renewal {
    int64_t wall_us = 0;
    Deadline lapses;  // Monotonic, so that a jump of the wall clock frees nothing.
    bool inherited = false;
  };

  Leases(std::unique_ptr<Database> database, Duration grace)
      : database_(std::move(database)), grace_(grace) {}

  Status Load();

  Mutex mutex_;
  const std::unique_ptr<Database> database_ LACUNA_PT_GUARDED_BY(mutex_);
  const Duration grace_;
  const Deadline opened_ = Clock::now();
  // By table and stage.
  std::map<std::pair<std::string, std::string>, Renewal> renewals_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
