// A version's columns as one of its files has them, for writing that file again.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/file_entry.h"
#include "format/footer.h"
#include "format/schema.h"

namespace lacuna::format {

// A column of an exported file. It is null if it has neither a source nor a constant.
struct ExportColumn {
  std::string name;
  std::string type;
  std::optional<uint32_t> source;       // a top-level column of the input
  std::optional<std::string> constant;  // a folder's value
  std::string source_type;              // as the input's seal has it
};

// Where a file has each of a version's columns. With no footer, none has a source.
std::vector<ExportColumn> ColumnsOfFile(std::span<const Column> columns, const FileEntry& file,
                                        const Footer* footer);

// The key under which an export lists the files that a file's rows came from.
inline constexpr const char* kProvenanceKey = "lacuna.provenance";

}  // namespace lacuna::format
