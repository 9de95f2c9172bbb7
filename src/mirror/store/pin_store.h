// A host's pins. They are the user's own data, so they are kept apart from the presence database,
// which may be started afresh at any time.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "base/result.h"
#include "mirror/store/pin_set.h"
#include "mirror/store/presence.h"
#include "mirror/store/twin_file.h"
#include "mirror/types.h"

namespace lacuna::mirror {

// Thread-safe. Reads never wait for the disk. A change is durable when it returns, and one that
// fails may still take effect at a restart.
class PinStore {
 public:
  // Takes over any pins that an earlier release left in `presence`, which must outlive it.
  static Result<std::unique_ptr<PinStore>> Open(FileSystem& file_system, const Path& folder,
                                                Presence& presence);

  // Adds to the pin. `lengths` has those of chunks, which it counts, and 0 for other hashes.
  // Fails as CheckOneSpelling does.
  Status Add(const std::string& name, const std::map<Digest, uint64_t>& lengths,
             std::span<const PinRecord> records, const std::stop_token& stop);
  // Does nothing if there is no such pin.
  Status Note(const std::string& name, std::span<const PinRecord> records);
  Status NoteTags(std::span<const PinRecord> tags);
  // Returns whether there was such a pin.
  Result<bool> Remove(const std::string& name);
  // Writes both copies again from memory, if there are any.
  Status Rewrite();

  std::shared_ptr<const PinSet> Current() const;
  std::vector<PinInfo> List() const;
  bool Keeps(const Digest& hash) const;
  bool Keeps(const std::string& name, const Digest& hash) const;
  uint64_t disk_bytes() const { return disk_bytes_; }

 private:
  PinStore(FileSystem& file_system, const Path& folder, Presence& presence);

  Status Load(const Path& folder);
  void MakeCurrent(PinSet pins);
  Status SaveLocked(PinSet pins) LACUNA_REQUIRES(change_mutex_);

  Presence& presence_;
  Mutex change_mutex_;
  TwinFile file_ LACUNA_GUARDED_BY(change_mutex_);
  bool has_file_ LACUNA_GUARDED_BY(change_mutex_) = false;
  bool also_in_presence_ LACUNA_GUARDED_BY(change_mutex_) = false;
  std::atomic<uint64_t> disk_bytes_ = 0;
  mutable Mutex mutex_;
  std::shared_ptr<const PinSet> pins_ LACUNA_GUARDED_BY(mutex_) = std::make_shared<PinSet>();
};

}  // namespace lacuna::mirror
