#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/file.h"

namespace lacuna {

// A new folder for one test, removed with everything in it afterwards.
class ScratchDirectory {
 public:
  ScratchDirectory() { std::filesystem::create_directory(path_); }
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const Path& path() const { return path_; }

 private:
  Path path_ = std::filesystem::temp_directory_path() / ("lacuna-" + HexEncode(RandomBytes(8)));
};

}  // namespace lacuna
