// Where an export puts its files, so that other readers find every row and invent no value.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/file_entry.h"
#include "format/root.h"

namespace lacuna::publish {

// Whether readers that understand `column=value` folders would get just the version's values from
// the files' names. That takes the same folders for every file, and values that they all read
// alike.
bool FoldersSuffice(const format::Root& root, std::span<const format::FileEntry> files);

// A relative path for each file, which is its name unless a reader would skip or misread that. Each
// ends in `.parquet`, and none is equal to another or to one's folder. They sort in the files'
// order, except that `column=value` folders stay as they are.
std::vector<std::string> ExportPaths(std::span<const format::FileEntry> files, bool keep_folders);

// For folders that suffice: whether other readers would still get another type or order than the
// version has. pyarrow reads a folder's date as text, and all take hour=10 before hour=9.
bool ReadersMistakeFolders(const format::Root& root, std::span<const format::FileEntry> files);

// A file's name once the values of its folders have gone into it.
std::string WithoutValueFolders(std::string name);

}  // namespace lacuna::publish
