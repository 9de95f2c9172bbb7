// An SQLite VFS over the file seam, so that SQLite's writes meet the same simulated disk.
#pragma once

#include <memory>

#include "base/file.h"

namespace lacuna::sim {

// Registered for as long as it lives. It has no locks and no shared memory, which suits the
// exclusive mode that Database uses.
class Vfs {
 public:
  explicit Vfs(FileSystem& file_system);
  Vfs(const Vfs&) = delete;
  Vfs& operator=(const Vfs&) = delete;
  ~Vfs();

  const char* name() const;

 private:
  struct Registration;
  std::unique_ptr<Registration> registration_;
};

}  // namespace lacuna::sim
