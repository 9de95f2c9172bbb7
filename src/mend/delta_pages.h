// DELTA_BINARY_PACKED. Arrow's own encoder writes a value at a time, and was the largest part of a
// chunk's cost after its codec. See journal/re-encoding.md.
#pragma once

#include <parquet/column_writer.h>
#include <parquet/schema.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>

namespace lacuna::mend {

// Appends the bytes that Arrow's encoder would give.
void AppendDifferences(std::span<const int32_t> values, std::string& out);
void AppendDifferences(std::span<const int64_t> values, std::string& out);

// Takes the plain pages, of version 1, of a leaf of integers, and gives `next` their differences.
// `leaf` must outlive it.
std::unique_ptr<parquet::PageWriter> AsDifferences(const parquet::ColumnDescriptor& leaf,
                                                   std::unique_ptr<parquet::PageWriter> next);

}  // namespace lacuna::mend
