// The file in which what a host has learnt outlasts a restart.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "base/file.h"
#include "base/hash.h"

namespace lacuna::host::follow {

struct SavedTable {
  Digest root;            // of the version that the predictor had reached
  std::string predictor;  // as Predictor::Save writes it

  bool operator==(const SavedTable&) const = default;
};
using SavedHabits = std::map<std::string, SavedTable>;

// Habits can be learnt again, so a failure is only logged. Not thread-safe.
class HabitFile {
 public:
  HabitFile(FileSystem& file_system, Path path)
      : file_system_(file_system), path_(std::move(path)) {}

  SavedHabits Load();
  // Writes nothing if the file has these already.
  void Save(SavedHabits habits);

 private:
  FileSystem& file_system_;
  const Path path_;
  SavedHabits written_;
};

}  // namespace lacuna::host::follow
