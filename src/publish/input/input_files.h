// Finding and reading the user's files. They are only ever opened for reading.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::publish {

// Changes whenever a file is written or replaced, even if its size and date are put back.
struct FileStamp {
  uint64_t inode = 0;
  uint64_t size = 0;
  int64_t modified_nanos = 0;
  int64_t changed_nanos = 0;

  bool operator==(const FileStamp&) const = default;
};

struct InputFile {
  Path path;  // as the user would write it
  Path absolute_path;
  std::string name;  // in the table
  FileStamp stamp;   // when it was found
};

struct FoundFiles {
  std::vector<InputFile> files;
  // In a folder, not hidden, and not Parquet by name or by content.
  std::vector<Path> ignored;
  // Parquet files whose names, or whose folders' names, hide them. The search for these is bounded.
  std::vector<Path> hidden;
};

// Links are not followed.
Path AbsolutePath(const Path& path);

// A file is taken whatever it is called. A folder is searched in order of name, passing over names
// that start with '.' or '_' unless they are `column=value` folders. A file's name is its path
// below `base` if that is not empty, else below the folder given, else its base name. Fails if a
// path is absent, a folder has no Parquet file, or two different files would share a name.
Result<FoundFiles> FindInputFiles(std::span<const Path> paths, const Path& base);

// Fails with kInvalid (file_changed) if the file is no longer as it was found.
Status CheckUnchanged(const InputFile& input);

}  // namespace lacuna::publish
