// A node deletes and overwrites only what it made. Two checks see to that: it does not move into a
// folder where one of its names is taken, and it knows its own leftovers by their names.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace lacuna {

struct FolderLayout {
  std::string node;  // For messages, such as "origin".
  // The folder is the node's own if it has every path of one of these sets. Every release's folder
  // must have one, from before anything in `names` is written.
  std::vector<std::vector<std::string>> proofs;
  // The entries that the node overwrites, or deletes from. They may have wildcards, as in a shell.
  std::vector<std::string> names;
};

// Fails with folder_not_empty if the folder is not the node's own, and has something under one of
// its names other than an empty folder. Other files may share the folder. It changes nothing.
Status CheckFolderIsOwnOrFree(FileSystem& file_system, const Path& folder,
                              const FolderLayout& layout);

// Whether the name is one that WorkingName() gives to working files.
bool IsWorkingName(std::string_view name);

// Removes the entries of `folder` that have working names, with all that is below them.
// `folder` may be a link, or absent.
Status RemoveWorkingFiles(const Path& folder);

}  // namespace lacuna
