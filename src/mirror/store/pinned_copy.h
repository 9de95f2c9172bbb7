// A second copy of the roots, pages and excerpts that pins need. Once a pinned version has expired,
// no origin has them, and without them its chunks can't be found. docs/node-formats.md gives the
// layout.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "base/clock.h"
#include "base/file.h"
#include "base/mutex.h"
#include "mirror/store/pin_store.h"
#include "mirror/store/presence.h"

namespace lacuna::mirror {

// Thread-safe. Its arguments must outlive it.
class PinnedCopy {
 public:
  PinnedCopy(FileSystem& file_system, Path path, Path sparse_folder, Presence& presence,
             const PinStore& pins);

  // Makes it equal to what the database has, durably. After a failure, SaveIfDue tries again.
  // It first asks for room for what it grows by.
  using RoomMaker = std::function<Status(uint64_t bytes)>;
  Status Save(const RoomMaker& make_room);
  // A pinned chunk may have come back, or have moved to another file.
  void NoteChanges(std::span<const PlaceChange> changes);
  Status SaveIfDue(const RoomMaker& make_room);

  // Puts back what the database lacks, as the constructor does. It reads each pinned chunk of such
  // a file, and holds those that are sound. A file that `key_for` gives no key is passed over.
  using KeySource = std::function<std::optional<int64_t>(const FileName&)>;
  void Restore(const KeySource& key_for);
  // Until then, nothing is saved from a new database.
  void NoteRestored() { restored_for_ = presence_.rebuilds(); }

  bool Keeps(const Digest& hash) const { return pins_.Keeps(hash); }
  uint64_t disk_bytes() const { return disk_bytes_; }

 private:
  Status SaveLocked(const RoomMaker& make_room) LACUNA_REQUIRES(mutex_);
  Status ReadBack(const KeySource& key_for);

  FileSystem& file_system_;
  const Path path_;
  const Path sparse_folder_;
  Presence& presence_;
  const PinStore& pins_;
  Mutex mutex_;  // Held over a save.
  std::atomic<bool> outdated_ = true;
  std::atomic<Deadline> rests_until_{};
  // Presence::rebuilds() when the database last had all that the copy has.
  std::atomic<uint64_t> restored_for_;
  std::atomic<uint64_t> disk_bytes_;
};

}  // namespace lacuna::mirror
