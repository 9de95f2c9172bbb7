// Arrow cuts a chunk into plain pages and writes their levels, and we encode their values.
#pragma once

#include <parquet/column_writer.h>
#include <parquet/schema.h>

#include <memory>

namespace lacuna::mend {

// Takes the plain pages, of version 1, of a leaf of integers, and gives them to `next` as
// DELTA_BINARY_PACKED, or else as BYTE_STREAM_SPLIT, for which its codec must be zstd. `leaf` must
// outlive it.
std::unique_ptr<parquet::PageWriter> Recoded(const parquet::ColumnDescriptor& leaf,
                                             parquet::Encoding::type encoding,
                                             std::unique_ptr<parquet::PageWriter> next);

}  // namespace lacuna::mend
