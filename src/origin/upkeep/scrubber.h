// Slowly rereads every copy on this origin, and marks the damaged ones for repair.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "origin/options.h"
#include "origin/store/blob_store.h"
#include "origin/store/throttle.h"

namespace lacuna::origin {

// Tick() is for one thread; the rest is thread-safe.
class Scrubber {
 public:
  Scrubber(BlobStore& store, const Options& options, std::stop_token stop);

  // Checks the suspects, and then everything if a pass is due, which may take days.
  void Tick();
  // Has these checked ahead of the rest. Past a limit they are left to the next pass.
  void Suspect(const std::string& table, std::span<const BlobId> blobs);

  uint64_t scrubbed_bytes() const { return throttle_.spent_bytes(); }

 private:
  using Copy = std::pair<std::string, BlobId>;

  Result<std::vector<Copy>> ListCopies();
  void CheckSuspects();
  void Check(const Copy& copy);
  Status Reread(const BlobStore::OpenFile& open, const BlobId& blob);

  BlobStore& store_;
  const Duration interval_;
  const std::stop_token stop_;
  Throttle throttle_;
  Deadline next_pass_;

  Mutex mutex_;
  std::set<Copy> suspects_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
