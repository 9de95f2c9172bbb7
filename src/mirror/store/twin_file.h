// A small record that can't be refetched, kept as two checksummed copies, NAME.a and NAME.b, so
// that the loss of one loses nothing. docs/node-formats.md gives the layout.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::mirror {

// Not thread-safe. The caller must hold the folder's lock.
class TwinFile {
 public:
  struct Kind {
    std::string_view name;
    std::string_view magic;
    uint32_t format_max = 1;
  };
  struct Contents {
    uint32_t format = 1;
    std::string body;
  };

  TwinFile(FileSystem& file_system, const Path& folder, const Kind& kind);

  // The newest sound copy, which is then durable unless the disk is full. It has at least every
  // Save that succeeded. Empty if there is none. Fails with kInvalid on a newer format.
  Result<std::optional<Contents>> Load();
  // After a Load that found nothing: whether there once was a whole copy.
  bool WasSaved() const;
  // Durable when it returns. One that fails may still take effect at a restart. Contents that are
  // no longer than the last need no free space, except where a file system copies on write.
  Status Save(const Contents& contents);

 private:
  Status WriteCopy(const Path& path, std::string_view bytes);
  Status WriteInPlace(const Path& path, std::string_view bytes);
  Status SettleLoaded();

  FileSystem& file_system_;
  const Path folder_;
  const Kind kind_;
  std::array<Path, 2> copies_;  // In the order of writing: the second is always whole.
  uint64_t generation_ = 0;
  std::string unsettled_;      // The copy that was loaded, until it is known to be on the disk.
  bool name_unsynced_ = true;  // The last process may have died before it synced the folder.
};

}  // namespace lacuna::mirror
