// Writes a Parquet file again with a version's columns, for `lacuna export`.
#pragma once

#include <span>

#include "base/file.h"
#include "base/result.h"
#include "format/byte_source.h"
#include "format/rows/file_columns.h"

namespace lacuna::query {

// A publish::Rewriter. It keeps the order of rows and every digit of nanoseconds, holds one row
// group at a time, and syncs the output, which must be empty. Thread-safe.
Status RewriteFile(const format::ByteSource* input, std::span<const format::ExportColumn> columns,
                   File& output, std::string_view provenance);

}  // namespace lacuna::query
