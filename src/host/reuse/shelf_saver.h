// Lets the shelf outlast a restart, in the mirror's file of derived values.
#pragma once

#include <cstdint>
#include <stop_token>
#include <thread>

#include "base/hash.h"
#include "host/reuse/shelf.h"
#include "mirror/mirror.h"

namespace lacuna::host {

// Fills the shelf from the file, and then saves its most recently used values now and then, and at
// the end. Both must outlive it.
class ShelfSaver {
 public:
  ShelfSaver(Shelf& shelf, mirror::Mirror& mirror);
  ShelfSaver(const ShelfSaver&) = delete;
  ShelfSaver& operator=(const ShelfSaver&) = delete;
  ~ShelfSaver();

 private:
  void Run(const std::stop_token& stop);
  // Returns how many bytes it wrote.
  uint64_t SaveIfChanged();

  Shelf& shelf_;
  mirror::Mirror& mirror_;
  const Digest build_;
  uint64_t saved_keeps_ = 0;
  std::jthread thread_;
};

}  // namespace lacuna::host
