// A bucket in memory that fails, lies and acts late.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "origin/bucket/object_store.h"
#include "sim/random.h"

namespace lacuna::sim {

// Thread-safe. A faulty write is lost or stored wrong, though it is confirmed, and a faulty read is
// wrong. Any faulty call may instead fail, and a change that has failed may be made later.
class Bucket final : public origin::ObjectStore {
 public:
  // For the calls from now on.
  void SetFaults(uint64_t percent, uint64_t seed);
  void MakeLateChanges();
  // What the object will hold once those are made, if it is there now and then.
  std::optional<std::string> Lasting(const std::string& url) const;

  Status Put(const std::string& url, const File& file, uint64_t size) override;
  Status PutEmpty(const std::string& url) override { return Change(url, ""); }
  Result<std::string> Read(const std::string& url, uint64_t size, uint64_t offset,
                           uint64_t length) override;
  Result<std::vector<origin::ListedObject>> List(const std::string& folder) override;
  Status Remove(const std::string& url) override { return Change(url, std::nullopt); }
  void Shutdown() override {}

 private:
  using Content = std::optional<std::string>;  // Absent if the object is.

  Status Change(const std::string& url, Content content);
  bool StrikesLocked() LACUNA_REQUIRES(mutex_) { return random_.Percent(fault_percent_); }

  mutable Mutex mutex_;
  uint64_t fault_percent_ LACUNA_GUARDED_BY(mutex_) = 0;
  Random random_ LACUNA_GUARDED_BY(mutex_){0};
  std::map<std::string, Content> objects_ LACUNA_GUARDED_BY(mutex_);
  std::map<std::string, Content> late_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::sim
