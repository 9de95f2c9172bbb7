// The files in which what a follower knows of each table outlasts a restart.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "base/file.h"
#include "base/hash.h"

namespace lacuna::host::follow {

struct SavedTable {
  Digest root;        // of the version that it had reached
  std::string bytes;  // as Predictor::Save writes them, or else the ids of files

  bool operator==(const SavedTable&) const = default;
};
using SavedHabits = std::map<std::string, SavedTable>;

// No answer rests on it, so a failure is only logged. Not thread-safe.
class HabitFile {
 public:
  // `loss` says what follows if it can't be read.
  HabitFile(FileSystem& file_system, Path path, const char* loss)
      : file_system_(file_system), path_(std::move(path)), loss_(loss) {}

  SavedHabits Load();
  // Writes nothing if the file has these already.
  void Save(SavedHabits habits);

 private:
  FileSystem& file_system_;
  const Path path_;
  const char* const loss_;
  SavedHabits written_;
};

}  // namespace lacuna::host::follow
