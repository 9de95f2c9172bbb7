// Writing a filter file: Parquet with a row group of one row for each piece of the Bloom filters.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/filter_file.h"
#include "format/footer.h"

namespace lacuna::format {

struct ColumnBlooms {
  std::string name;
  std::vector<std::string> blooms;  // by row group, each made for BloomPiecesFor the file
};

struct WrittenFilters {
  std::string bytes;  // up to the footer
  FooterPtr footer;
  FilterFile described;
};

// `columns` is not empty. The same arguments give the same file.
Result<WrittenFilters> WriteFilterFile(const Footer& of, std::span<const ColumnBlooms> columns);

}  // namespace lacuna::format
