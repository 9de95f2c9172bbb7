// Writing a filter file: Parquet with a row group of one row for each piece of the Bloom filters.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/byte_source.h"
#include "format/filter_file.h"
#include "format/footer.h"

namespace lacuna::format {

// Stores bytes, so that memory need not grow with the file. It must be thread-safe.
using KeepBytes = std::function<Result<ByteSource>(std::string_view)>;

struct ColumnBlooms {
  std::string name;
  std::vector<ByteSource> blooms;  // by row group, each made for BloomPiecesFor the file
};

struct WrittenFilters {
  FooterPtr footer;
  FilterFile described;
};

// `columns` is not empty. The same arguments give the same file, whose bytes up to the footer go to
// `keep` in order.
Result<WrittenFilters> WriteFilterFile(const Footer& of, std::span<const ColumnBlooms> columns,
                                       const KeepBytes& keep);

}  // namespace lacuna::format
