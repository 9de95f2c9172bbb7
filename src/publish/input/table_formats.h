// Folders in which a table format keeps its data files. Only the format's log says which of their
// rows are current, so they are not plain Parquet.
#pragma once

#include <array>
#include <string_view>

#include "base/result.h"
#include "publish/input/input_files.h"

namespace lacuna::publish {

// The folders in which a table may keep its log. Its files lie beside them, at any depth.
inline constexpr auto kLogFolders = std::to_array<std::string_view>(
    {"_delta_log", "_symlink_format_manifest", "_spark_metadata", ".hoodie", "schema", "metadata"});
// How the names of marks start, which lie in one folder with the files that they are about.
inline constexpr auto kMarkPrefixes = std::to_array<std::string_view>(
    {"_committed_", "_started_", ".hoodie_partition_metadata", "deletion_vector_"});

// Whether a file of this name shows that a folder called `metadata` is an Iceberg table's.
bool IsIcebergSign(std::string_view name);

// Whether only a table format gives this name to a data file, or to a folder of them.
bool IsNamedByTableFormat(std::string_view name);

// The rest fail with kInvalid (table_format).

// If this file or object is part of a log, or a mark, and so shows that a folder above it is a
// table's.
Status RefuseSignOfTableFormat(std::string_view url);
// If only a table format names its data files so. The log may then be anywhere.
Status RefuseFileOfTableFormat(std::string_view url);
// Both, for files on disk: also if one, or what it links to, lies at any depth in a table's folder.
Status RefuseTableFormats(const FoundFiles& found);

}  // namespace lacuna::publish
