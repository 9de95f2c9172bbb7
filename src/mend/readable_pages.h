// Pages that the SQL engine reads and Arrow does not.
#pragma once

#include <parquet/column_reader.h>

#include <memory>

namespace lacuna::mend {

// Passes over data pages with no cells, which Arrow takes for a chunk's end. Gives 32-bit
// differences as plain values, since DuckDB works them out in 64 bits. `leaf` must outlive the
// result.
std::unique_ptr<parquet::PageReader> ReadablePages(const parquet::ColumnDescriptor& leaf,
                                                   std::unique_ptr<parquet::PageReader> stored);

}  // namespace lacuna::mend
